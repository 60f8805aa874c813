package org.vikela.analysis.scan;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The traces of all notes, by message id. Thread-safe. */
public final class NoteTraces {
  private final Map<Long, NoteTrace> traces = new ConcurrentHashMap<>();

  /** Returns the trace of {@code messageId}, which is empty if no commit mentions the note. */
  public NoteTrace getTrace(long messageId) {
    NoteTrace trace = traces.get(messageId);
    return trace != null ? trace : traces.computeIfAbsent(messageId, id -> new NoteTrace());
  }

  public Map<Long, NoteTrace> asMap() {
    return Collections.unmodifiableMap(traces);
  }
}
