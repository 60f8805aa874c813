package org.vikela.cli.device;

import picocli.CommandLine.Command;

/** The {@code program} command. */
@Command(name = "program", description = "Manage the programme key and the signed roster.")
public final class ProgramCommand {}
