package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code status} command. */
@Command(name = "status", description = "Show a device's battery, storage and queues.")
public final class StatusCommand {}
