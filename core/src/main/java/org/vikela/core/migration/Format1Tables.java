package org.vikela.core.migration;

import org.vikela.core.platform.Table;

/** The tables of format 1 that its migration reads or drops, and the one that it adds. */
final class Format1Tables {
  static final Table COMMIT_HEADER = new Table(1, "commit_header");
  static final Table ROSTER_UPDATE = new Table(2, "roster_update");
  static final Table PEER = new Table(3, "peer");
  static final Table NOTE_COPY = new Table(10, "note_copy");
  static final Table SEALED_NOTE = new Table(11, "sealed_note");
  static final Table OUTBOX = new Table(12, "outbox");
  static final Table OUTBOX_INDEX = new Table(13, "outbox_index");
  static final Table OUTBOX_CONTENT = new Table(14, "outbox_content");
  static final Table OUTBOUND_STREAM = new Table(15, "outbound_stream");
  static final Table INBOX = new Table(16, "inbox");
  static final Table INBOX_CONTENT = new Table(17, "inbox_content");
  static final Table INBOUND_STREAM = new Table(18, "inbound_stream");
  static final Table HELD_BACK = new Table(19, "held_back_note");
  static final Table IDEMPOTENCY_KEY = new Table(20, "idempotency_key");
  static final Table RECEIPT = new Table(21, "receipt");
  static final Table ANNOUNCEMENT = new Table(22, "announcement");
  static final Table RESET_NOTICE = new Table(23, "reset_notice");
  static final Table FILE_COPY = new Table(31, "file_copy");
  static final Table FILE_BLOCK = new Table(34, "file_block");
  static final Table FILE_UPLOAD = new Table(35, "file_upload");
  static final Table FILE_REQUEST = new Table(36, "file_request");
  static final Table CACHE_KNOWLEDGE = new Table(37, "cache_knowledge");
  static final Table LISTENING = new Table(50, "listening");
  static final Table PEER_HISTORY = new Table(55, "peer_history");
  static final Table FOREIGN_SENDERS = new Table(56, "foreign_senders");
  static final Table INBOX_INDEX = new Table(80, "inbox_index");

  private Format1Tables() {}
}
