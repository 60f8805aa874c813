package org.vikela.cli.run;

import picocli.CommandLine.Command;

/** The {@code compare} command. */
@Command(name = "compare", description = "Run a scenario under several policies and compare them.")
public final class CompareCommand {}
