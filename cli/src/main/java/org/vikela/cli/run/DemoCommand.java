package org.vikela.cli.run;

import picocli.CommandLine.Command;

/** The {@code demo} command. */
@Command(name = "demo", description = "Start a 24-device village and follow a referral.")
public final class DemoCommand {}
