package org.vikela.node.store;

import java.nio.file.Path;
import java.util.Optional;

/** Vikela's directories under the XDG base directories. */
public final class UserDirectories {
  private UserDirectories() {}

  /** Returns the directory of the state that must survive the restore of a backup. */
  public static Path getStateDirectory() {
    return getDirectory("XDG_STATE_HOME", ".local/state");
  }

  /** {@code defaultBase} is relative to the home directory. */
  public static Path getDirectory(String variableName, String defaultBase) {
    // user.home ignores HOME, and a service account's own home directory may not exist.
    Path homeDirectory = findPathVariable("HOME").orElse(Path.of(System.getProperty("user.home")));
    return findPathVariable(variableName)
        .orElse(homeDirectory.resolve(defaultBase))
        .resolve("vikela");
  }

  private static Optional<Path> findPathVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).map(Path::of).filter(Path::isAbsolute);
  }
}
