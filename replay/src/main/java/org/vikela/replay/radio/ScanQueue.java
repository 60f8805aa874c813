package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Resolves the scan windows that are due at one instant in parallel. */
final class ScanQueue {
  private static final int WINDOW_WORK_MICROS = 10;

  private final RadioContext context;
  private final Map<Long, List<Scanner>> scannersByTime = new HashMap<>();

  ScanQueue(RadioContext context) {
    this.context = context;
  }

  void addScanner(Scanner scanner, long dueMicros) {
    List<Scanner> scanners = scannersByTime.computeIfAbsent(dueMicros, key -> new ArrayList<>(1));
    if (scanners.isEmpty()) {
      context.queue().scheduleAction(dueMicros, () -> resolveWindows(dueMicros, scanners));
    }
    scanners.add(scanner);
  }

  private void resolveWindows(long dueMicros, List<Scanner> scanners) {
    scannersByTime.remove(dueMicros);
    scanners.removeIf(scanner -> !scanner.takeDueWindow());
    context
        .loop()
        .runIterations(
            scanners.size(),
            scanners.size() * WINDOW_WORK_MICROS,
            index -> scanners.get(index).resolveWindow());
    scanners.forEach(Scanner::scheduleNextWindow);
  }
}
