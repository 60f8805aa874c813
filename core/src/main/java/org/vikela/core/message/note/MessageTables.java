package org.vikela.core.message.note;

import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;

/** The tables of the message feature. Start-up scans none that holds a body. */
public final class MessageTables {
  public static final Table COPY = new Table(10, "note_copy");
  public static final Table SEALED_NOTE = new Table(11, "sealed_note");
  public static final Table OUTBOX = new Table(12, "outbox");
  public static final Table OUTBOX_INDEX = new Table(13, "outbox_index");
  public static final Table OUTBOX_CONTENT = new Table(14, "outbox_content");
  public static final Table OUTBOUND_STREAM = new Table(15, "outbound_stream");
  public static final Table INBOX = new Table(16, "inbox");
  public static final Table INBOX_CONTENT = new Table(17, "inbox_content");
  public static final Table INBOUND_STREAM = new Table(18, "inbound_stream");
  public static final Table HELD_BACK = new Table(19, "held_back_note");
  public static final Table IDEMPOTENCY_KEY = new Table(20, "idempotency_key");
  public static final Table RECEIPT = new Table(21, "receipt");
  public static final Table ANNOUNCEMENT = new Table(22, "announcement");
  public static final Table RESET_NOTICE = new Table(23, "reset_notice");

  private MessageTables() {}

  /** Returns a key that sorts non-negative values in numeric order. */
  public static byte[] encodeKey(long value) {
    return new ByteWriter(Long.BYTES).writeLong(value).toByteArray();
  }
}
