package org.vikela.core.message.inbox;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Records which entries a records system still expects, so that retention spares them. Members copy
 * the scopes of each other's forwarders; the key and the summary of one are its {@link
 * #encodeScope} and the index of its member.
 */
public final class Forwarders implements SharedItems {
  private static final byte[] KEY = {0};
  private static final int MAX_COUNT = 256;
  private static final int MAX_NAME_LENGTH = 128;
  private static final int POSITION_TAG = 3;
  private static final int MEMBER_SCOPE_TAG = 6;
  private static final int GRACE_END_TAG = 7;

  /** Exceeds the longest time for which a running forwarder does not register. */
  private static final long GRACE_MICROS = 30 * Micros.MINUTE;

  private record MemberScope(long scope, int memberIndex) {
    static MemberScope decode(byte[] encoded) {
      ByteReader reader = new ByteReader(encoded);
      return new MemberScope(reader.readVarint(), reader.readBounded(Member.MAX_VERSION));
    }

    byte[] encode() {
      return new ByteWriter().writeVarint(scope).writeVarint(memberIndex).toByteArray();
    }
  }

  private final Transaction transaction;
  private final NotePayloads payloads;
  private final NoteResolver resolver;
  private final Membership membership;
  private final ChangeLog changeLog;

  /** For each program that forwards this inbox, the index up to which it has finished. */
  private final Map<String, Long> positions = new TreeMap<>();

  /** What the forwarders of this device and of other members have stated that they take. */
  private final Set<MemberScope> memberScopes = new LinkedHashSet<>();

  /** The highest position of each forwarder since the last load. */
  private final Map<String, Long> announcedPositions = new TreeMap<>();

  /** The age clock until which a removed forwarder may register again, or 0. */
  private long graceEndMicros;

  Forwarders(
      Transaction transaction,
      NotePayloads payloads,
      NoteResolver resolver,
      Membership membership,
      ChangeLog changeLog) {
    this.membership = membership;
    this.changeLog = changeLog;
    this.transaction = transaction;
    this.payloads = payloads;
    this.resolver = resolver;
    byte[] row = transaction.get(MessageTables.RETENTION, KEY);
    if (row != null) {
      FieldReader fields = new FieldReader(row);
      graceEndMicros = fields.getVarint(GRACE_END_TAG, 0);
      for (byte[] position : fields.listBytes(POSITION_TAG)) {
        ByteReader reader = new ByteReader(position);
        positions.put(reader.readString(), reader.readVarint());
      }
      fields
          .listBytes(MEMBER_SCOPE_TAG)
          .forEach(scope -> memberScopes.add(MemberScope.decode(scope)));
    } else if (transaction.getLostRows().listKeys(MessageTables.RETENTION).stream()
        .anyMatch(key -> Arrays.equals(key, KEY))) {
      // The empty name stands for the forgotten forwarders until one registers again.
      positions.put("", 0L);
      saveRow();
    }
  }

  /** States that the forwarder {@code name} still needs the entries after {@code afterIndex}. */
  public void registerForwarder(String name, long afterIndex, boolean onlySubmissions) {
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "name must have 1 to " + MAX_NAME_LENGTH + " characters, got " + name.length());
    } else if (positions.size() >= MAX_COUNT && !positions.containsKey(name)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "the device has reached its limit of " + MAX_COUNT + " forwarders; remove them first");
    }
    boolean moved = !Objects.equals(positions.put(name, afterIndex), afterIndex);
    // Progress repeats the statement, for a member that has removed its forwarders since.
    boolean advanced = moved && afterIndex > announcedPositions.getOrDefault(name, -1L);
    announcedPositions.merge(name, afterIndex, Math::max);
    int selfIndex = membership.getSelf().index();
    int scopeCount = memberScopes.size();
    memberScopes.add(new MemberScope(encodeScope(selfIndex, onlySubmissions), selfIndex));
    for (Member facility : membership.listFacilities(selfIndex)) {
      MemberScope scope =
          new MemberScope(encodeScope(facility.index(), onlySubmissions), selfIndex);
      if (memberScopes.add(scope) || advanced) {
        recordChange(facility.index(), scope);
      }
    }
    if (moved || memberScopes.size() > scopeCount) {
      positions.remove("");
      saveRow();
    }
  }

  /** Retention pauses until each forwarder that still runs has registered again. */
  public void removeForwarders(long ageMicros) {
    graceEndMicros = ageMicros + GRACE_MICROS;
    positions.clear();
    memberScopes.clear();
    announcedPositions.clear();
    saveRow();
  }

  @Override
  public int getCode() {
    return FORWARDER_CODE;
  }

  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    return memberScopes.contains(MemberScope.decode(key)) ? key : null;
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    MemberScope scope = MemberScope.decode(summary);
    if ((scope.scope == encodeScope(facility, false) || scope.scope == encodeScope(facility, true))
        && isColleague(scope.memberIndex, facility)
        && memberScopes.add(scope)) {
      recordChange(facility, scope);
      saveRow();
    }
    return false;
  }

  /** A scope has no content besides its summary. */
  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    return null;
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    return true;
  }

  /** A mark that names no member, as from a program that is not registered, stands for all. */
  boolean isEmpty() {
    return positions.isEmpty();
  }

  static boolean isForwardedBy(Facts facts, OwnIndexes ownIndexes) {
    return isForwardedBy(facts, ownIndexes.current())
        || ownIndexes.former().stream().anyMatch(index -> isForwardedBy(facts, index));
  }

  static boolean isForwardedBy(Facts facts, int memberIndex) {
    List<Long> memberIndexes = facts.listSubjects(Fact.FORWARDED_BY);
    return facts.isSet(Fact.FORWARDED)
        && (memberIndexes.isEmpty() || memberIndexes.contains((long) memberIndex));
  }

  /** Returns whether a forwarder of any member still needs {@code entry}, at {@code index} here. */
  boolean isAwaited(InboxRecord entry, long index, long ageMicros) {
    if (ageMicros < graceEndMicros
        || positions.values().stream().anyMatch(position -> position < index)
        || isReleasedLate(entry)) {
      return true;
    }
    int destination = entry.stream().destination();
    return !entry.isElsewhere()
        && memberScopes.stream()
            .filter(stated -> isColleague(stated.memberIndex, destination))
            .filter(stated -> !isForwardedBy(entry.facts(), stated.memberIndex))
            .filter(stated -> isInScope(stated.scope, entry))
            .anyMatch(
                stated -> stated.scope == encodeScope(destination, false) || !isSkippedXml(entry));
  }

  /**
   * A forwarder's position passes the notes that it withholds, and a decision about a revoked
   * handset's note can make one valid in place. Only the mark shows that such a note is finished.
   */
  private boolean isReleasedLate(InboxRecord entry) {
    if (!entry.isNote()
        || !resolver.isSuspect(entry.stream(), entry.facts())
        || resolver.isQuarantined(entry)
        || isForwardedBy(entry.facts(), membership.getOwnIndexes())) {
      return false;
    }
    return memberScopes.stream()
        .filter(stated -> stated.memberIndex == membership.getSelf().index())
        .filter(stated -> isInScope(stated.scope, entry))
        .anyMatch(stated -> stated.scope % 2 == 0 || !isSkippedXml(entry));
  }

  /** Returns whether a forwarder of this device takes {@code entry}, and has not marked it. */
  boolean isAwaitedLocally(InboxRecord entry) {
    return isForwardedLocally(entry) && !isForwardedBy(entry.facts(), membership.getOwnIndexes());
  }

  /** Returns whether {@code entry} is a facility's, and a forwarder of this device takes it. */
  boolean isForwardedByThisMember(InboxRecord entry) {
    return !membership.getOwnIndexes().contains(entry.stream().destination())
        && isForwardedLocally(entry);
  }

  boolean isForwardedLocally(InboxRecord entry) {
    return memberScopes.stream()
        .anyMatch(
            stated ->
                stated.memberIndex == membership.getSelf().index()
                    && isInScope(stated.scope, entry));
  }

  private boolean isColleague(int memberIndex, int facility) {
    return memberIndex != membership.getSelf().index()
        && membership.isRecipient(memberIndex, facility);
  }

  private boolean isInScope(long scope, InboxRecord entry) {
    OwnIndexes ownIndexes = membership.getOwnIndexes();
    int destination =
        ownIndexes.contains(entry.stream().destination())
            ? ownIndexes.current()
            : entry.stream().destination();
    return scope == encodeScope(destination, false)
        || (scope == encodeScope(destination, true) && mayBeSubmission(entry));
  }

  private void recordChange(int facility, MemberScope scope) {
    changeLog.appendChange(new Feed(facility, FORWARDER_CODE), scope.encode());
  }

  /** Names all entries of {@code destination}, or only its ODK submissions. */
  private static long encodeScope(int destination, boolean onlySubmissions) {
    return 2L * destination + (onlySubmissions ? 1 : 0);
  }

  private boolean mayBeSubmission(InboxRecord entry) {
    NoteContent content = payloads.findContent(entry);
    return content == null ? !entry.isGap() : NoteContent.isSubmissionType(content.contentType());
  }

  /**
   * An OpenRosa forwarder skips a retracted or corrected form and XML with no instanceID, and sets
   * no mark.
   */
  private boolean isSkippedXml(InboxRecord entry) {
    NoteContent content = payloads.findContent(entry);
    if (content == null) {
      return false;
    }
    NoteResolver.Status status = resolver.resolveNote(entry);
    // Removing the zero bytes makes the ASCII of UTF-16 and UTF-32 searchable.
    return status.findRetractionId(NoteResolver.Verdict.APPLIED) != null
        || status.correctionId() != null
        || !new String(content.body(), StandardCharsets.ISO_8859_1)
            .replace("\0", "")
            .contains("instanceID");
  }

  private void saveRow() {
    FieldWriter fields = new FieldWriter();
    positions.forEach(
        (name, index) ->
            fields.writeBytes(
                POSITION_TAG, new ByteWriter().writeString(name).writeVarint(index).toByteArray()));
    memberScopes.forEach(scope -> fields.writeBytes(MEMBER_SCOPE_TAG, scope.encode()));
    fields.writeNonZero(GRACE_END_TAG, graceEndMicros);
    transaction.put(MessageTables.RETENTION, KEY, fields.toByteArray());
  }
}
