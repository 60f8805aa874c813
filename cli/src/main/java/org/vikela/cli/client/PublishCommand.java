package org.vikela.cli.client;

import picocli.CommandLine.Command;

/** The {@code publish} command. */
@Command(name = "publish", description = "Publish a file.")
public final class PublishCommand {}
