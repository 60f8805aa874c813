package org.vikela.node.program;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.BackupCipher;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The facts about the invitations of one key. Any copies merge to the same set in any order, and a
 * cancellation is final (journal/invitations-merge.md). Immutable.
 *
 * @param records by the symbols of each code that is not cancelled
 * @param cancelledCodes the symbols of the cancelled and replaced codes, and each id that has lost
 *     its invitation, after {@link #ID_PREFIX}
 */
record InvitationSet(Map<String, InvitationRecord> records, Set<String> cancelledCodes) {
  static final InvitationSet EMPTY = new InvitationSet(Map.of(), Set.of());

  private static final int FORMAT = 1;
  private static final String ID_PREFIX = "id:";

  private static final Comparator<InvitationRecord> ISSUE_ORDER =
      Comparator.comparingInt(InvitationRecord::rank)
          .thenComparing(record -> record.invitation().symbols());

  /** The greatest of the codes that laptops have issued for one id is in force. */
  private static final Comparator<InvitationRecord> PRECEDENCE =
      Comparator.comparing(
          InvitationRecord::invitation,
          Comparator.comparingInt(Invitation::generation)
              .thenComparing(Invitation::predecessorRevoked)
              .thenComparing(Invitation::used)
              .thenComparingLong(Invitation::expiryEpochSeconds)
              .thenComparing(Invitation::symbols));

  /** Returns null if {@code ciphertext} is damaged, or is of another key. */
  static @Nullable InvitationSet decrypt(byte[] ciphertext, BackupCipher cipher)
      throws IOException {
    byte[] compressed = cipher.decryptRecord(ciphertext);
    if (compressed == null) {
      return ciphertext.length == 0 ? EMPTY : null;
    } else if (compressed[0] != FORMAT) {
      throw new IllegalArgumentException(
          "the invitations have format " + compressed[0] + ", and this release reads " + FORMAT);
    }
    ByteReader reader;
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(compressed, 1, compressed.length))) {
      reader = new ByteReader(input.readAllBytes());
    }
    Map<String, InvitationRecord> records = new HashMap<>();
    for (long count = reader.readVarint(); count > 0; count--) {
      InvitationRecord record = InvitationRecord.decode(reader);
      records.put(record.invitation().symbols(), record);
    }
    Set<String> cancelledCodes = new HashSet<>();
    while (reader.hasRemaining()) {
      cancelledCodes.add(reader.readString());
    }
    return new InvitationSet(records, cancelledCodes);
  }

  /** Returns no bytes for {@link #EMPTY}. */
  byte[] encrypt(BackupCipher cipher) throws IOException {
    if (equals(EMPTY)) {
      return new byte[0];
    }
    ByteWriter writer = new ByteWriter().writeVarint(records.size());
    sortRecords(records.values()).forEach(record -> record.encode(writer));
    new TreeSet<>(cancelledCodes).forEach(writer::writeString);
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.write(FORMAT);
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream output = new DeflaterOutputStream(compressed, deflater, 1 << 16)) {
      output.write(writer.toByteArray());
    } finally {
      deflater.end();
    }
    return cipher.encryptRecord(compressed.toByteArray());
  }

  InvitationSet mergeWith(InvitationSet other) {
    if (other.equals(EMPTY) || equals(other)) {
      return this;
    }
    Map<String, InvitationRecord> merged = new HashMap<>(records);
    other.records.forEach(
        (code, record) -> merged.merge(code, record, InvitationRecord::mergeWith));
    Set<String> cancelled = new HashSet<>(cancelledCodes);
    cancelled.addAll(other.cancelledCodes);
    merged.keySet().removeAll(cancelled);
    return new InvitationSet(merged, cancelled);
  }

  /** Applies {@code edit} to every record, even one that another code of its id overrides. */
  InvitationSet updateRecords(UnaryOperator<InvitationRecord> edit) {
    Map<String, InvitationRecord> updated = new HashMap<>(records);
    updated.replaceAll((code, record) -> edit.apply(record));
    return new InvitationSet(updated, cancelledCodes);
  }

  boolean wasUninvited(String deviceId) {
    return cancelledCodes.contains(ID_PREFIX + deviceId);
  }

  /** Omits the records of {@code codes}, without cancelling them. */
  InvitationSet omitRecords(Set<String> codes) {
    if (codes.isEmpty()) {
      return this;
    }
    Map<String, InvitationRecord> kept = new HashMap<>(records);
    kept.keySet().removeAll(codes);
    return new InvitationSet(kept, cancelledCodes);
  }

  /**
   * Returns the invitation in force for each id, in order of issue. The server finds a code by its
   * selector, so one whose selector another laptop gave to an earlier unused code is expired.
   */
  List<Invitation> listInvitations() {
    Map<String, InvitationRecord> recordsById = new HashMap<>();
    for (InvitationRecord record : records.values()) {
      recordsById.merge(record.getDeviceId(), record, BinaryOperator.maxBy(PRECEDENCE));
    }
    Set<String> selectors = new HashSet<>();
    List<Invitation> invitations = new ArrayList<>();
    for (InvitationRecord record : sortRecords(recordsById.values())) {
      Invitation invitation = record.invitation();
      invitations.add(
          invitation.used() || selectors.add(invitation.toCode().getSelector())
              ? invitation
              : invitation.markExpired());
    }
    return Facilities.assignVillages(invitations);
  }

  /**
   * Returns the set in which {@code previous}, the result of {@link #listInvitations}, has become
   * {@code edited}. An id that loses its code loses every other that this set has for it.
   */
  InvitationSet applyEdits(List<Invitation> previous, Collection<Invitation> edited) {
    Map<String, Invitation> removedByCode = new HashMap<>();
    previous.forEach(invitation -> removedByCode.put(invitation.symbols(), invitation));
    Map<String, InvitationRecord> updated = new HashMap<>(records);
    List<Invitation> added = new ArrayList<>();
    for (Invitation invitation : edited) {
      Invitation former = removedByCode.remove(invitation.symbols());
      if (former == null) {
        added.add(invitation);
      } else {
        updated.computeIfPresent(
            invitation.symbols(), (code, record) -> record.applyEdit(former, invitation));
      }
    }
    Set<String> removedIds = new HashSet<>();
    removedByCode.values().forEach(removed -> removedIds.add(removed.enrolment().deviceId()));
    Set<String> cancelled = new HashSet<>(cancelledCodes);
    Set<String> uninvitedIds = new HashSet<>(removedIds);
    added.forEach(invitation -> uninvitedIds.remove(invitation.enrolment().deviceId()));
    uninvitedIds.forEach(id -> cancelled.add(ID_PREFIX + id));
    Map<String, Integer> ranksById = new HashMap<>();
    int nextRank = 0;
    for (InvitationRecord record : records.values()) {
      nextRank = Math.max(nextRank, record.rank() + 1);
      if (removedIds.contains(record.getDeviceId())) {
        cancelled.add(record.invitation().symbols());
        updated.remove(record.invitation().symbols());
        ranksById.merge(record.getDeviceId(), record.rank(), Math::min);
      }
    }
    for (Invitation invitation : added) {
      int rank = ranksById.getOrDefault(invitation.enrolment().deviceId(), nextRank++);
      updated.put(invitation.symbols(), InvitationRecord.createRecord(invitation, rank));
    }
    return new InvitationSet(updated, cancelled);
  }

  private static List<InvitationRecord> sortRecords(Collection<InvitationRecord> records) {
    List<InvitationRecord> sorted = new ArrayList<>(records);
    sorted.sort(ISSUE_ORDER);
    return sorted;
  }
}
