package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The archived forms that a facility's stored submissions use, as its members copy them
 * (journal/shared-form-labels.md). An item is one part of a form, so a note never waits for a whole
 * one, and a cut link keeps the parts that arrived. A key is a facility, a content key and an
 * offset.
 */
final class SharedForms implements SharedItems {
  /** Bounds the forms that came from other members. */
  static final int MAX_COPIED_BYTES = 8 << 20;

  private static final int PART_BYTES = 32 << 10;

  /** The least that a form counts for, which bounds their number. */
  private static final int MIN_FORM_BYTES = 4 << 10;

  /** Facility and content key: the number of stored notes that were filled from that form. */
  private static final Table USE_COUNT = new Table(1055, "form_use_count");

  /** An encoded {@link Source}: its content key, for each form that is or was being copied. */
  private static final Table COPY = new Table(1056, "copied_form");

  /** An encoded {@link Source}: its first parts, until the last one arrives. */
  private static final Table PREFIX = new Table(1057, "copied_form_prefix");

  /** One compression of a form. Those of two platforms may differ. */
  private record Source(FileId id, long digest, int length) {
    static Source read(ByteReader reader) {
      return new Source(
          FileId.read(reader),
          reader.readLong(),
          reader.readBounded(FormArchive.MAX_COMPRESSED_BYTES));
    }

    ByteWriter encode() {
      return id.write(new ByteWriter()).writeLong(digest).writeVarint(length);
    }

    int getChargedBytes() {
      return Math.max(length, MIN_FORM_BYTES);
    }
  }

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private final ChangeLog changeLog;
  private final FormArchive archive;
  private final Map<Source, String> contentKeysByCopy = new LinkedHashMap<>();

  SharedForms(Kernel kernel, Membership membership, ChangeLog changeLog, FormArchive archive) {
    this.kernel = kernel;
    this.membership = membership;
    this.changeLog = changeLog;
    this.archive = archive;
    transaction = kernel.getTransaction();
    transaction
        .getCommitted()
        .scan(
            COPY,
            (key, row) ->
                contentKeysByCopy.put(
                    Source.read(new ByteReader(key)), new ByteReader(row).readString()));
    archive.setFormListener(this::offerToUsers);
  }

  /** Adds {@code difference} to the stored notes of {@code facility} that use a form. */
  void changeUseCount(int facility, String contentKey, int difference) {
    long previous = getUseCount(facility, contentKey);
    byte[] key = encodeUse(facility, contentKey).toByteArray();
    if (previous + difference <= 0) {
      transaction.delete(USE_COUNT, key);
      return;
    }
    transaction.put(
        USE_COUNT, key, new ByteWriter().writeVarint(previous + difference).toByteArray());
    if (previous == 0) {
      offerForm(facility, contentKey);
    }
  }

  @Override
  public int getCode() {
    return FORM_CODE;
  }

  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    return encodePart(key, false);
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    ByteReader reader = new ByteReader(summary);
    Source source = Source.read(reader);
    return archive.findForm(source.id) == null
        && reader.readBounded(source.length) >= readPrefix(source).length;
  }

  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    return encodePart(key, true);
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    ByteReader reader = new ByteReader(item);
    Source source = Source.read(reader);
    byte[] prefix = readPrefix(source);
    if (reader.readBounded(source.length) != prefix.length || archive.findForm(source.id) != null) {
      return true;
    }
    String contentKey = reader.readString();
    if (!kernel.hasSpareSpace()) {
      return false;
    } else if (!contentKeysByCopy.containsKey(source) && !reserveSpace(source, contentKey)) {
      return true;
    }
    byte[] extended = new ByteWriter().writeRaw(prefix).writeRaw(reader.readBytes()).toByteArray();
    if (extended.length < source.length) {
      transaction.put(PREFIX, source.encode().toByteArray(), extended);
      return true;
    }
    transaction.delete(PREFIX, source.encode().toByteArray());
    if (extended.length > source.length || !archive.importForm(source.id, extended)) {
      removeCopy(source);
      throw new MalformedDataException("a member's copy of form " + source.id + " is invalid");
    }
    new ArrayList<>(contentKeysByCopy.keySet())
        .stream()
            .filter(other -> other.id.equals(source.id) && !other.equals(source))
            .forEach(this::removeCopy);
    return true;
  }

  /** Evicts copies that no stored note uses until {@code source} fits, and returns if it does. */
  private boolean reserveSpace(Source source, String contentKey) {
    long excessBytes =
        contentKeysByCopy.keySet().stream().mapToLong(Source::getChargedBytes).sum()
            + source.getChargedBytes()
            - MAX_COPIED_BYTES;
    for (Map.Entry<Source, String> copy : new LinkedHashMap<>(contentKeysByCopy).entrySet()) {
      if (excessBytes > 0 && !isUsed(copy.getValue())) {
        excessBytes -= copy.getKey().getChargedBytes();
        if (readPrefix(copy.getKey()).length == 0) {
          archive.deleteForm(copy.getKey().id, copy.getValue());
        }
        removeCopy(copy.getKey());
      }
    }
    if (excessBytes <= 0) {
      contentKeysByCopy.put(source, contentKey);
      transaction.put(
          COPY,
          source.encode().toByteArray(),
          new ByteWriter().writeString(contentKey).toByteArray());
    }
    return excessBytes <= 0;
  }

  private void removeCopy(Source source) {
    contentKeysByCopy.remove(source);
    transaction.delete(COPY, source.encode().toByteArray());
    transaction.delete(PREFIX, source.encode().toByteArray());
  }

  private byte[] readPrefix(Source source) {
    return Objects.requireNonNullElse(
        transaction.get(PREFIX, source.encode().toByteArray()), new byte[0]);
  }

  /** Returns null if no stored note uses the form any longer. */
  private byte @Nullable [] encodePart(byte[] key, boolean withContent) {
    ByteReader reader = new ByteReader(key);
    int facility = reader.readBounded(Member.MAX_VERSION);
    String contentKey = reader.readString();
    int offset = reader.readBounded(FormArchive.MAX_COMPRESSED_BYTES);
    FileId id = getUseCount(facility, contentKey) == 0 ? null : archive.findFormId(contentKey);
    byte[] form = id == null ? null : archive.findForm(id);
    if (id == null || form == null || offset >= form.length) {
      return null;
    }
    ByteWriter part =
        new Source(id, NoteEvent.computeBodyDigest(form), form.length).encode().writeVarint(offset);
    if (withContent) {
      part.writeString(contentKey)
          .writeBytes(Arrays.copyOfRange(form, offset, Math.min(form.length, offset + PART_BYTES)));
    }
    return part.toByteArray();
  }

  private void offerToUsers(String contentKey) {
    for (Member facility : membership.listFacilities(membership.getSelf().index())) {
      if (getUseCount(facility.index(), contentKey) > 0) {
        offerForm(facility.index(), contentKey);
      }
    }
  }

  private void offerForm(int facility, String contentKey) {
    FileId id = archive.findFormId(contentKey);
    byte[] form = id == null ? null : archive.findForm(id);
    for (int offset = 0; form != null && offset < form.length; offset += PART_BYTES) {
      changeLog.appendChange(
          new Feed(facility, FORM_CODE),
          encodeUse(facility, contentKey).writeVarint(offset).toByteArray());
    }
  }

  private boolean isUsed(String contentKey) {
    return membership.listFacilities(membership.getSelf().index()).stream()
        .anyMatch(facility -> getUseCount(facility.index(), contentKey) > 0);
  }

  private long getUseCount(int facility, String contentKey) {
    byte[] row = transaction.get(USE_COUNT, encodeUse(facility, contentKey).toByteArray());
    return row == null ? 0 : new ByteReader(row).readVarint();
  }

  private static ByteWriter encodeUse(int facility, String contentKey) {
    return new ByteWriter().writeVarint(facility).writeString(contentKey);
  }
}
