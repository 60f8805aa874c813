package org.vikela.core.file.catalog;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** What a publisher signs. It is encoded as tagged fields, of which one identifies the kind. */
sealed interface Statement permits TitleStatement, Assignment, AlertStatement, RetractionCopy {
  int DESCRIPTOR_TAG = 1;
  int TTL_TAG = 4;
  int ASSIGNED_ID_TAG = 16;
  int ALERT_ID_TAG = 17;
  int RETRACTION_TAG = 22;

  /** Returns null for a later release's kind of statement, which is only relayed. */
  static @Nullable Statement read(FieldReader fields) {
    if (fields.hasField(DESCRIPTOR_TAG)) {
      return TitleStatement.read(fields);
    } else if (fields.hasField(ASSIGNED_ID_TAG)) {
      return Assignment.read(fields);
    } else if (fields.hasField(RETRACTION_TAG)) {
      return RetractionCopy.read(fields);
    }
    return fields.hasField(ALERT_ID_TAG) ? AlertStatement.read(fields) : null;
  }

  /** Returns the lifetime, or {@link PublishOptions#NO_EXPIRY}. */
  long ttlMicros();

  /** Returns all fields but the lifetime. */
  FieldWriter encodeFields();

  default byte[] encode() {
    FieldWriter fields = encodeFields();
    if (ttlMicros() != PublishOptions.NO_EXPIRY) {
      fields.writeVarint(TTL_TAG, ttlMicros());
    }
    return fields.toByteArray();
  }
}
