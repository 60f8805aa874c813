package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.StoreReader;

/** Reads the notes on a stopped or frozen device's flash, without changing it. */
public final class MessageInspector {
  private MessageInspector() {}

  /** Returns own, relayed and held-back copies. Reads no body. */
  public static List<StoredCopy> listCopies(StoreReader store) {
    List<StoredCopy> copies = new ArrayList<>();
    for (Copy copy : CopyBuffer.readCopies(store)) {
      copies.add(new StoredCopy(copy.getMessageId(), copy.getTokenCount()));
    }
    Inbox.readHeldBackIds(store).forEach(messageId -> copies.add(new StoredCopy(messageId, 1)));
    return copies;
  }
}
