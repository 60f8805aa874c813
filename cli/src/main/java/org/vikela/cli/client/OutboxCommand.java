package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code outbox} command. */
@Command(name = "outbox", description = "List sent notes and their states.")
public final class OutboxCommand {}
