package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code send} command. */
@Command(name = "send", description = "Send a note.")
public final class SendCommand {}
