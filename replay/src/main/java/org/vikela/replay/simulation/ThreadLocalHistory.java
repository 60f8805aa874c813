package org.vikela.replay.simulation;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryWriter;

/** A history sink with one part file for each thread, so that threads never wait for each other. */
final class ThreadLocalHistory implements Consumer<HistoryRecord>, AutoCloseable {
  private final Path historyDirectory;
  private final Map<Thread, HistoryWriter> writers = new ConcurrentHashMap<>();

  ThreadLocalHistory(Path historyDirectory) {
    this.historyDirectory = historyDirectory;
  }

  @Override
  public void accept(HistoryRecord record) {
    HistoryWriter writer = writers.get(Thread.currentThread());
    if (writer == null) {
      writer = HistoryWriter.open(historyDirectory, "simulate");
      writers.put(Thread.currentThread(), writer);
    }
    writer.append(record);
  }

  @Override
  public void close() {
    writers.values().forEach(HistoryWriter::close);
  }
}
