package org.vikela.cli.device;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.vikela.node.store.UserDirectories;
import picocli.CommandLine.Option;

/** The option that says where this machine keeps the keys of data directories. */
final class KeyDirectoryOption {
  @Option(
      names = "--key-directory",
      paramLabel = "DIR",
      description =
          "Holds the key that encrypts the data directory. Default: $XDG_DATA_HOME/vikela/keys, or ~/.local/share/vikela/keys.")
  private @Nullable Path directory;

  Path getDirectory() {
    return directory == null
        ? UserDirectories.getDirectory("XDG_DATA_HOME", ".local/share").resolve("keys")
        : directory;
  }
}
