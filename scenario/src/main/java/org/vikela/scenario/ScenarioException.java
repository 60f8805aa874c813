package org.vikela.scenario;

import java.nio.file.Path;

/** Bad input. The message starts with its location: the file and, where known, the line. */
public final class ScenarioException extends IllegalArgumentException {
  public ScenarioException(String location, String problem) {
    super(location + ": " + problem);
  }

  public ScenarioException(Path file, long lineNumber, String problem) {
    this(file + ":" + lineNumber, problem);
  }
}
