package org.vikela.core.file.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * What a publisher signs about one name of one title.
 *
 * <p>For one publisher, title and name, the highest incarnation and then revision is in force.
 * Version 1 has no length or tags: it is the descriptor, the name, then the lifetime and the
 * successor, each after a presence byte.
 *
 * @param revision orders a handset's statements about the title across its logs, from 1. A version
 *     1 statement has {@link #VERSION_1_REVISION}, and overrides the title's other names too.
 * @param ttlMicros the lifetime; 0 withdraws the name
 * @param replacedBy the next version. The title may be served as outdated during its lifetime.
 * @param requiredNameHashes the {@link Listing#hashName} of each file that this one needs
 * @param reason why the name is withdrawn; may be empty
 * @param endedLog the log of another publisher's listing that this statement ends. {@code revision}
 *     then continues that listing's.
 * @param withdrawalCount how often the signer knows the whole title to have been withdrawn,
 *     including by this statement
 * @param retractionCount how often the signer knows this listing to have been withdrawn or
 *     replaced, including by this statement
 * @param successorName the name under which the signer lists {@code replacedBy}; empty if it is
 *     this listing's
 * @param remainingListingKeys the {@link Listing#getStatementKey} of each listing of the title that
 *     the signer knows to stay live after this statement ends one
 * @param knownWithdrawalKeys the keys of the title's withdrawals that the signer knows, since
 *     concurrent ones have equal counts
 * @param nameRevision exceeds that of every other title that the signer knows to have listed under
 *     this name; 0 if there is none, or if the statement does not tell
 * @param optionalNameCount how many of the last {@code requiredNameHashes} are needed only while
 *     they are published
 * @param earlierListingKeys the {@link Listing#getCatalogKey} of ended listings that the signer
 *     knows to precede this one. A publication states the title's replaced listings. The end of
 *     another publisher's listing with no name revision states the name's ended listings.
 */
record TitleStatement(
    FileDescriptor descriptor,
    Labels labels,
    long revision,
    long ttlMicros,
    @Nullable FileId replacedBy,
    List<Long> requiredNameHashes,
    String reason,
    @Nullable LogId endedLog,
    long withdrawalCount,
    long retractionCount,
    String successorName,
    List<Long> remainingListingKeys,
    List<Long> knownWithdrawalKeys,
    long nameRevision,
    int optionalNameCount,
    List<Long> earlierListingKeys)
    implements Statement {
  static final long VERSION_1_REVISION = 0;

  private static final int NAME_TAG = 2;
  private static final int REVISION_TAG = 3;
  private static final int REPLACED_BY_TAG = 5;
  private static final int REQUIRED_NAME_TAG = 6;
  private static final int COURSE_TAG = 7;
  private static final int LANGUAGE_TAG = 8;
  private static final int REASON_TAG = 9;
  private static final int ENDED_LOG_TAG = 10;
  private static final int CONTENT_KEY_TAG = 11;
  private static final int WITHDRAWAL_COUNT_TAG = 12;
  private static final int RETRACTION_COUNT_TAG = 13;
  private static final int SUCCESSOR_NAME_TAG = 14;
  private static final int REMAINING_LISTING_TAG = 15;
  private static final int KNOWN_WITHDRAWAL_TAG = 18;
  private static final int NAME_REVISION_TAG = 19;
  private static final int OPTIONAL_NAME_COUNT_TAG = 20;
  private static final int EARLIER_LISTING_TAG = 21;

  TitleStatement {
    int nameLength = labels.name().length();
    if (nameLength > PublishOptions.MAX_NAME_LENGTH) {
      throw new MalformedDataException("name length " + nameLength + " is out of range");
    }
    if (endedLog != null && ttlMicros != 0 && replacedBy == null) {
      throw new MalformedDataException("a statement about another log must end its listing");
    }
  }

  static TitleStatement read(FieldReader fields) {
    return new TitleStatement(
        FileDescriptor.read(fields.getSection(DESCRIPTOR_TAG)),
        new Labels(
            fields.getString(NAME_TAG),
            fields.getString(COURSE_TAG, ""),
            fields.getString(LANGUAGE_TAG, ""),
            fields.getString(CONTENT_KEY_TAG, "")),
        fields.getBounded(REVISION_TAG, Integer.MAX_VALUE),
        fields.getVarint(TTL_TAG, PublishOptions.NO_EXPIRY),
        fields.hasField(REPLACED_BY_TAG) ? FileId.read(fields.getSection(REPLACED_BY_TAG)) : null,
        List.copyOf(fields.listLongs(REQUIRED_NAME_TAG)),
        fields.getString(REASON_TAG, ""),
        fields.hasField(ENDED_LOG_TAG) ? LogId.read(fields.getSection(ENDED_LOG_TAG)) : null,
        readCount(fields, WITHDRAWAL_COUNT_TAG),
        readCount(fields, RETRACTION_COUNT_TAG),
        fields.getString(SUCCESSOR_NAME_TAG, ""),
        List.copyOf(fields.listLongs(REMAINING_LISTING_TAG)),
        List.copyOf(fields.listLongs(KNOWN_WITHDRAWAL_TAG)),
        readCount(fields, NAME_REVISION_TAG),
        (int) readCount(fields, OPTIONAL_NAME_COUNT_TAG),
        List.copyOf(fields.listLongs(EARLIER_LISTING_TAG)));
  }

  static TitleStatement readVersion1(ByteReader reader) {
    FileDescriptor descriptor = FileDescriptor.read(reader);
    Labels labels = new Labels(reader.readString(), "", "", "");
    boolean expires = reader.readBoolean();
    long ttlMicros = expires ? LogEntry.readDuration(reader) : PublishOptions.NO_EXPIRY;
    FileId replacedBy = expires && reader.readBoolean() ? FileId.read(reader) : null;
    return new TitleStatement(
        descriptor,
        labels,
        VERSION_1_REVISION,
        ttlMicros,
        replacedBy,
        List.of(),
        "",
        null,
        0,
        0,
        "",
        List.of(),
        List.of(),
        0,
        0,
        List.of());
  }

  /** Returns whether this statement provably withdraws all names. Release 0.4.0's do not tell. */
  boolean withdrawsTitle() {
    return ttlMicros == 0 && retractionCount > 0 && remainingListingKeys.isEmpty();
  }

  @Override
  public FieldWriter encodeFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(DESCRIPTOR_TAG, descriptor.encode())
            .writeString(NAME_TAG, labels.name())
            .writeVarint(REVISION_TAG, revision);
    if (replacedBy != null) {
      fields.writeBytes(REPLACED_BY_TAG, replacedBy.toBytes());
    }
    requiredNameHashes.forEach(hash -> fields.writeLong(REQUIRED_NAME_TAG, hash));
    writeNonEmpty(fields, COURSE_TAG, labels.course());
    writeNonEmpty(fields, LANGUAGE_TAG, labels.language());
    writeNonEmpty(fields, CONTENT_KEY_TAG, labels.contentKey());
    writeNonEmpty(fields, REASON_TAG, reason);
    if (endedLog != null) {
      fields.writeBytes(ENDED_LOG_TAG, endedLog.write(new ByteWriter()).toByteArray());
    }
    if (withdrawalCount > 0) {
      fields.writeVarint(WITHDRAWAL_COUNT_TAG, withdrawalCount);
    }
    if (retractionCount > 0) {
      fields.writeVarint(RETRACTION_COUNT_TAG, retractionCount);
    }
    writeNonEmpty(fields, SUCCESSOR_NAME_TAG, successorName);
    remainingListingKeys.forEach(key -> fields.writeLong(REMAINING_LISTING_TAG, key));
    knownWithdrawalKeys.forEach(key -> fields.writeLong(KNOWN_WITHDRAWAL_TAG, key));
    fields
        .writeNonZero(NAME_REVISION_TAG, nameRevision)
        .writeNonZero(OPTIONAL_NAME_COUNT_TAG, optionalNameCount);
    earlierListingKeys.forEach(key -> fields.writeLong(EARLIER_LISTING_TAG, key));
    return fields;
  }

  private static long readCount(FieldReader fields, int tag) {
    return fields.hasField(tag) ? fields.getBounded(tag, Integer.MAX_VALUE) : 0;
  }

  private static void writeNonEmpty(FieldWriter fields, int tag, String text) {
    if (!text.isEmpty()) {
      fields.writeString(tag, text);
    }
  }
}
