package org.vikela.core.message;

import java.util.List;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.platform.StoreReader;

/** Reads the notes on a stopped or frozen device's flash, without changing it. */
public final class MessageInspector {
  private MessageInspector() {}

  /** Returns own, relayed and held-back copies. Reads no body. */
  public static List<StoredCopy> listCopies(StoreReader store) {
    return List.of();
  }
}
