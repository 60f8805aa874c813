package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code inbox} command. */
@Command(name = "inbox", description = "List received notes.")
public final class InboxCommand {}
