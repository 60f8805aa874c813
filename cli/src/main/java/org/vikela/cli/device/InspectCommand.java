package org.vikela.cli.device;

import picocli.CommandLine.Command;

/** The {@code inspect} command. */
@Command(name = "inspect", description = "Print the contents of a data directory as JSON.")
public final class InspectCommand {}
