package org.vikela.core.app;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;

/** Unsent input, as opaque values under keys that the app chooses. */
public final class Drafts {
  public static final int MAX_DRAFT_BYTES = 2 << 20;
  public static final int MAX_DRAFT_COUNT = 256;

  private static final Pattern KEY_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /** Has empty values, so that a listing reads no draft. */
  static final Table KEYS = new Table(73, "draft_key");

  static final Table CONTENTS = new Table(74, "draft_content");

  private final Transaction transaction;

  public Drafts(Transaction transaction) {
    this.transaction = transaction;
    if (transaction.getLostRows().affectsAny(KEYS, CONTENTS)) {
      rebuildKeys();
    }
  }

  /** Returns the keys of the committed drafts, in order. */
  public List<String> listKeys() {
    List<String> keys = new ArrayList<>();
    transaction.getCommitted().scan(KEYS, (key, value) -> keys.add(new String(key, US_ASCII)));
    return keys;
  }

  public boolean hasDraft(String key) {
    return transaction.get(KEYS, encodeKey(key)) != null;
  }

  public byte[] getDraft(String key) {
    byte[] content = transaction.get(CONTENTS, encodeKey(key));
    if (content == null) {
      throw new RequestRejectedException(Reason.NOT_FOUND, "no draft has the key '" + key + "'");
    }
    return content;
  }

  public void saveDraft(String key, byte[] content) {
    byte[] rowKey = encodeKey(key);
    if (content.length > MAX_DRAFT_BYTES) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE, "a draft has at most " + MAX_DRAFT_BYTES + " bytes");
    }
    if (transaction.get(KEYS, rowKey) == null) {
      if (listKeys().size() >= MAX_DRAFT_COUNT) {
        throw new RequestRejectedException(
            Reason.CONFLICT, "the device has " + MAX_DRAFT_COUNT + " drafts; send or delete one");
      }
      transaction.put(KEYS, rowKey, new byte[0]);
    }
    transaction.put(CONTENTS, rowKey, content);
  }

  /**
   * Deletes and erases a draft, if it exists.
   *
   * @param sent whether its content is now a note, whose deletion will erase both
   */
  public void deleteDraft(String key, boolean sent) {
    byte[] rowKey = encodeKey(key);
    if (transaction.get(KEYS, rowKey) != null) {
      transaction.delete(KEYS, rowKey);
      transaction.delete(CONTENTS, rowKey);
      if (!sent) {
        transaction.requireErasure();
      }
    }
  }

  /** Returns whether a draft answers the note with the formatted {@code messageId}. */
  public boolean hasReply(String messageId) {
    return !listReplyKeys(messageId).isEmpty();
  }

  /**
   * Erases the drafts that answer the note with the formatted {@code messageId}. An empty record,
   * whose key is {@code erased.} and that id, replaces them until the app has told its user.
   */
  public void deleteReplies(String messageId) {
    List<String> keys = listReplyKeys(messageId);
    keys.forEach(key -> deleteDraft(key, false));
    if (!keys.isEmpty()) {
      byte[] noticeKey = encodeKey("erased." + messageId);
      transaction.put(KEYS, noticeKey, new byte[0]);
      transaction.put(CONTENTS, noticeKey, "{}".getBytes(US_ASCII));
    }
  }

  private List<String> listReplyKeys(String messageId) {
    List<String> keys = listKeys();
    keys.removeIf(key -> !key.startsWith("reply-" + messageId));
    return keys;
  }

  /** Makes the listing name exactly the drafts that damage has left, and reports the others. */
  private void rebuildKeys() {
    transaction.getCommitted().scan(KEYS, (key, value) -> transaction.delete(KEYS, key));
    transaction
        .getCommitted()
        .scan(CONTENTS, (key, content) -> transaction.put(KEYS, key, new byte[0]));
    for (String key : listKeys()) {
      if (!hasDraft(key)) {
        transaction.getLostRows().reportItem(DamagedItem.Kind.DRAFT, key, false);
      }
    }
  }

  private static byte[] encodeKey(String key) {
    if (!KEY_PATTERN.matcher(key).matches()) {
      throw new RequestRejectedException(Reason.INVALID, "key must match " + KEY_PATTERN);
    }
    return key.getBytes(US_ASCII);
  }
}
