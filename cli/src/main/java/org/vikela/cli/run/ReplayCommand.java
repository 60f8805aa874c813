package org.vikela.cli.run;

import picocli.CommandLine.Command;

/** The {@code replay} command. */
@Command(
    name = "replay",
    description = "Run a scenario on a cluster of processes, sockets and disks.")
public final class ReplayCommand {}
