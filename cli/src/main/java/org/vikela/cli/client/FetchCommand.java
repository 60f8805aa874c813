package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code fetch} command. */
@Command(name = "fetch", description = "Request and download a file.")
public final class FetchCommand {}
