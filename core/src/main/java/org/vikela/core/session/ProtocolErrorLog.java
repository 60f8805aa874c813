package org.vikela.core.session;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The protocol errors since the device loaded its state. */
public final class ProtocolErrorLog {
  private final Map<ProtocolError, Long> counts = new EnumMap<>(ProtocolError.class);
  private @Nullable String lastMessage;

  ProtocolErrorLog() {}

  public long getCount(ProtocolError error) {
    return counts.getOrDefault(error, 0L);
  }

  /** Returns the description of the latest error, or null if there was none. */
  public @Nullable String findLastMessage() {
    return lastMessage;
  }

  void recordError(ProtocolError error, @Nullable String message) {
    counts.merge(error, 1L, Long::sum);
    lastMessage = message;
  }
}
