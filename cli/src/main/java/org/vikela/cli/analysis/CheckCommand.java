package org.vikela.cli.analysis;

import picocli.CommandLine.Command;

/** The {@code check} command. */
@Command(name = "check", description = "Check a run against the promises and the energy budget.")
public final class CheckCommand {}
