package org.vikela.cli.analysis;

import picocli.CommandLine.Command;

/** The {@code report} command. */
@Command(name = "report", description = "Write the HTML report of one or more runs.")
public final class ReportCommand {}
