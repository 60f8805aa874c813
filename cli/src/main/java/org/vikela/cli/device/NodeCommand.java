package org.vikela.cli.device;

import picocli.CommandLine.Command;

/** The {@code node} command. */
@Command(name = "node", description = "Run one device on a LAN.")
public final class NodeCommand {}
