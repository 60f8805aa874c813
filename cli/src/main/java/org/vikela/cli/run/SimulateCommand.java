package org.vikela.cli.run;

import picocli.CommandLine.Command;

/** The {@code simulate} command. */
@Command(name = "simulate", description = "Run a scenario in one process on in-memory storage.")
public final class SimulateCommand {}
