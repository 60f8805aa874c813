package org.vikela.benchmarks.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.StringUtils;

/** Runs jobs in the plan's order, as many at once as the machine has cores for. */
public record JobRunner(
    Path repository,
    Path workDirectory,
    Map<String, String> inputVariables,
    ResultStore store,
    PrintWriter log) {
  private static final Path CPU_INFO_FILE = Path.of("/proc/cpuinfo");

  /** Runs the selected jobs that have no result yet, and returns how many of them failed. */
  public int runJobs(Plan plan, Pattern selection) throws InterruptedException {
    List<Job> jobs =
        plan.selectJobs(selection).stream().filter(job -> !store.hasResult(job)).toList();
    int machineCoreCount = Runtime.getRuntime().availableProcessors();
    Semaphore freeCores = new Semaphore(machineCoreCount);
    for (Job job : jobs) {
      int coreCount = Math.min(job.coreCount(), machineCoreCount);
      freeCores.acquire(coreCount);
      new Thread(() -> runJob(job, coreCount, freeCores), job.name()).start();
    }
    freeCores.acquire(machineCoreCount);
    return (int) jobs.stream().filter(job -> !store.hasResult(job)).count();
  }

  /** A failed job leaves its directory, with its logs. */
  private void runJob(Job job, int coreCount, Semaphore freeCores) {
    Path jobDirectory = workDirectory.resolve(job.name());
    try {
      FileUtils.deleteDirectory(jobDirectory.toFile());
      List<ObjectNode> rows =
          job.measureRows(
              new JobShell(repository, Files.createDirectories(jobDirectory), inputVariables));
      String processor = readProcessorName();
      rows.forEach(row -> row.put("core_count", coreCount).put("processor", processor));
      store.saveResult(job, rows);
      FileUtils.deleteDirectory(jobDirectory.toFile());
      log.println("Finished " + job.name());
    } catch (IOException | InterruptedException e) {
      log.println("FAILED " + job.name() + ": " + e.getMessage());
    } finally {
      freeCores.release(coreCount);
    }
  }

  private static String readProcessorName() throws IOException {
    List<String> lines =
        Files.exists(CPU_INFO_FILE) ? Files.readAllLines(CPU_INFO_FILE) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith("model name"))
        .map(line -> StringUtils.substringAfter(line, ":").strip())
        .findFirst()
        .orElse(System.getProperty("os.arch"));
  }
}
