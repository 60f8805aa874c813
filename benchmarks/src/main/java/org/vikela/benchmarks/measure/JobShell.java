package org.vikela.benchmarks.measure;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Runs a job's commands in Bash, in the repository, with the functions of {@code functions.sh}. */
record JobShell(Path repository, Path jobDirectory, Map<String, String> inputVariables) {
  /** Returns the file that has the standard output of the last command. */
  Path getOutputFile() {
    return jobDirectory.resolve("stdout.log");
  }

  /** Throws unless {@code command} exits with 0. */
  void runCommand(String command, Map<String, String> variables)
      throws IOException, InterruptedException {
    Path errorFile = jobDirectory.resolve("stderr.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash", "-euo", "pipefail", "-c", "source benchmarks/functions.sh; " + command)
            .directory(repository.toFile())
            .redirectOutput(getOutputFile().toFile())
            .redirectError(errorFile.toFile());
    builder.environment().putAll(inputVariables);
    builder.environment().putAll(variables);
    builder.environment().put("JOB_DIRECTORY", jobDirectory.toString());
    int exitCode = builder.start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'%s' exited with %d; see %s".formatted(command, exitCode, errorFile));
    }
  }
}
