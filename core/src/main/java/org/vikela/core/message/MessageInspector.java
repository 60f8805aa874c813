package org.vikela.core.message;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.message.api.CopyHeader;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/** Reads the notes on a stopped or frozen device's flash, without changing it. */
public final class MessageInspector {
  private MessageInspector() {}

  /** Returns own, relayed and held-back copies. Reads bodies only if damage may have cost one. */
  public static List<StoredCopy> listCopies(StoreReader source) {
    StoreReader store = new IntactCopyReader(source, new LostRows(source));
    List<StoredCopy> copies = new ArrayList<>();
    for (Copy copy : CopyBuffer.readCopies(store)) {
      copies.add(new StoredCopy(copy.getMessageId(), copy.getTokenCount()));
    }
    Inbox.readHeldBackIds(store).forEach(messageId -> copies.add(new StoredCopy(messageId, 1)));
    return copies;
  }

  /** Returns the headers of the own and relayed copies, by {@link StoredCopy#messageId}. */
  public static Map<Long, CopyHeader> readHeaders(StoreReader source) {
    Map<Long, CopyHeader> headers = new HashMap<>();
    for (Copy copy : CopyBuffer.readCopies(source)) {
      headers.put(
          copy.getMessageId(),
          new CopyHeader(
              copy.getSender(),
              copy.getStream().senderIncarnation(),
              copy.getDestination(),
              copy.getSequence(),
              copy.isFragment()));
    }
    return headers;
  }

  /** Scans the table of copies or of held-back notes without the rows whose body is lost. */
  private record IntactCopyReader(StoreReader source, LostRows lostRows) implements StoreReader {
    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return source.get(table, key);
    }

    @Override
    public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
      Table bodies =
          table.equals(MessageTables.COPY)
              ? MessageTables.SEALED_NOTE
              : MessageTables.INBOX_CONTENT;
      boolean mayLackBodies = lostRows.affectsAny(bodies);
      source.scan(
          table,
          (key, row) -> {
            if (!mayLackBodies || source.get(bodies, key) != null) {
              visitor.accept(key, row);
            }
          });
    }
  }
}
