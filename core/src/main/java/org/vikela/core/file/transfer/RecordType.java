package org.vikela.core.file.transfer;

import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * The first byte of a record on the file channel. A reader skips the codes that it does not know.
 */
enum RecordType {
  DIGEST(1),
  BUCKETS(2),
  HEADS(3),
  PAGE(4),
  PULL(5),
  KEYS(6),
  NO_TITLES(7),
  SUMMARY(8),
  EVIDENCE(9),
  REFRESH(10),
  FETCH(11),
  CANCEL(12),
  MANIFEST(13),
  PIECE(14),
  DONE(15),
  CUSTODY(16);

  private static final RecordType[] VALUES = values();

  private final int code;

  RecordType(int code) {
    this.code = code;
  }

  static @Nullable RecordType findType(int code) {
    for (RecordType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    return null;
  }

  ByteWriter createRecord() {
    return new ByteWriter().writeByte(code);
  }

  ByteWriter createRecord(int bodyBytes) {
    return new ByteWriter(1 + bodyBytes).writeByte(code);
  }
}
