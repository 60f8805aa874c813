package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A laptop's roster, and the key that extends it. It chooses each entry's version and parents.
 *
 * <p>The programme's key signs every version in turn, since release 0.5.0 stores one entry for
 * each. A delegated key uses up none of them.
 */
final class EntrySigner implements RosterLog {
  /** Bounds the work that a delegated entry with a wrong version can cause. */
  private static final int MAX_PADDING_COUNT = 10_000;

  private final PrivateKeys keys;
  private final RosterLog base;
  private final int baseCount;
  private final List<byte[]> entries = new ArrayList<>();
  private final Roster roster;
  private final @Nullable Delegation delegation;
  private @Nullable GroupKey groupKey;

  /** The count of withdrawals that {@link #groupKey} is known to exclude. */
  private int excludedCount;

  /** Continues {@code known}, which must not change any more. */
  EntrySigner(PrivateKeys keys, Roster known) {
    this.keys = keys;
    base = known.getLog();
    baseCount = base.getEntryCount();
    groupKey = base.findGroupKey();
    roster = new Roster(known, this);
    excludedCount = Math.min(getKeyGeneration(), roster.getState().getWithdrawalCount());
    delegation = roster.getDelegations().findDelegation(keys.getPublicKeys());
    if (delegation == null
        && !Arrays.equals(getProgramKeys().signingKey(), keys.getPublicKeys().signingKey())) {
      throw new IllegalArgumentException("the roster was signed with another programme key");
    }
  }

  @Override
  public PublicKeys getProgramKeys() {
    return base.getProgramKeys();
  }

  @Override
  public @Nullable GroupKey findGroupKey() {
    return groupKey;
  }

  @Override
  public int getEntryCount() {
    return baseCount + entries.size();
  }

  @Override
  public RosterEntry readEntry(int position) {
    return position < baseCount
        ? base.readEntry(position)
        : RosterEntry.decode(entries.get(position - baseCount));
  }

  PrivateKeys getKeys() {
    return keys;
  }

  Roster getRoster() {
    return roster;
  }

  /** Returns null for the programme's key. */
  @Nullable Delegation findDelegation() {
    return delegation;
  }

  boolean mayChange(Member member) {
    return delegation == null
        || (!roster.getDelegations().isRevoked(delegation.id())
            && member.enrolment().district().equals(delegation.district()));
  }

  /** Returns the member of the next entry at {@code index}, if this key may sign it. */
  Member createMember(
      int index,
      int villageIndex,
      int generation,
      boolean revoked,
      Enrolment enrolment,
      @Nullable Facility facility) {
    if (delegation != null) {
      requireDistrict(delegation, enrolment);
      Member previous = roster.findMember(index);
      if (previous != null) {
        requireDistrict(delegation, previous.enrolment());
      }
      if ((!revoked && enrolment.publisher())
          || (previous != null && isActivePublisher(previous))) {
        requireProgramKey("enrol or change the publisher '" + enrolment.deviceId() + "'");
      }
    }
    return new Member(
        reserveVersion(index),
        index,
        villageIndex,
        generation,
        revoked,
        enrolment,
        facility,
        delegation == null ? 0 : delegation.id());
  }

  /** Returns the fields that name the parents of the next entry at {@code index}. */
  FieldWriter createFields(int index) {
    MemberHistory history = roster.getState().findHistory(index);
    EntryGraph graph =
        index == RosterEntry.SETTINGS_INDEX
            ? roster.getState().readProgramGraph()
            : history == null ? new EntryGraph(List.of()) : history.getGraph();
    List<Long> ids =
        graph.listHeads().stream().map(RosterEntry::getId).collect(Collectors.toList());
    return new FieldWriter().writeBytes(RosterEntry.PARENTS_TAG, EntryIds.encode(ids));
  }

  /** Signs an entry at {@link RosterEntry#SETTINGS_INDEX}, with {@code content} at {@code tag}. */
  RosterEntry signProgramEntry(int tag, FieldWriter content) {
    return signProgramEntry(
        roster.getSettings(), createFields(RosterEntry.SETTINGS_INDEX).writeFields(tag, content));
  }

  RosterEntry signProgramEntry(ProgramSettings settings, FieldWriter fields) {
    requireProgramKey("change what applies to the whole programme");
    int version = reserveVersion(RosterEntry.SETTINGS_INDEX);
    RosterEntry entry = RosterEntry.signProgramEntry(version, settings, fields, keys);
    appendEntry(entry);
    return entry;
  }

  void appendEntry(RosterEntry entry) {
    if (getEntryCount() >= EntrySet.MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "the roster has reached the limit of " + EntrySet.MAX_ENTRY_COUNT + " entries");
    }
    entries.add(entry.getEncoded());
    roster.addEntry(entry);
  }

  /** Verifies and adds {@code entry}. Returns false if it is known, or its signer is unknown. */
  boolean mergeEntry(RosterEntry entry) {
    PublicKeys signerKeys = roster.containsEntry(entry) ? null : roster.findSignerKeys(entry);
    if (signerKeys == null) {
      return false;
    } else if (!entry.isSignedBy(signerKeys)) {
      throw new MalformedDataException(
          "roster entry " + entry.getMember().version() + " is not signed by this programme");
    }
    appendEntry(entry);
    return true;
  }

  void requireProgramKey(String action) {
    if (delegation != null) {
      throw new IllegalArgumentException(
          "laptop '"
              + delegation.name()
              + "' has a delegated key; only the programme's key can "
              + action);
    }
  }

  /**
   * Returns the signed file. The programme's key first replaces a group key that a withdrawn
   * handset may have. The generation is the count of withdrawals, and so exceeds that of every key
   * that another laptop has signed for a subset of them.
   */
  byte[] encodeFile() {
    int withdrawalCount = roster.getState().getWithdrawalCount();
    int generation =
        Math.min(Math.max(getKeyGeneration() + 1, withdrawalCount), GroupKey.MAX_GENERATION);
    if (delegation == null && withdrawalCount > excludedCount && generation > getKeyGeneration()) {
      int version =
          roster.listProgramWithdrawals().stream()
              .mapToInt(entry -> entry.getMember().version())
              .max()
              .orElse(0);
      groupKey = GroupKey.sign(generation, Math.min(version, roster.getVersion()), keys);
      excludedCount = withdrawalCount;
    }
    return RosterFile.encode(roster, keys, delegation);
  }

  private int getKeyGeneration() {
    return groupKey == null ? 0 : groupKey.getGeneration();
  }

  /** Returns a version above those at {@code index}, and signs any that it has to skip. */
  private int reserveVersion(int index) {
    if (delegation != null && roster.getDelegations().isRevoked(delegation.id())) {
      throw new IllegalArgumentException(
          "the key of laptop '"
              + delegation.name()
              + "' is revoked; ask headquarters for a new one");
    }
    int latest = 0;
    for (int position : roster.getEntrySet().listPositionsAt(index)) {
      int version = readMember(position).version();
      latest =
          version - roster.getVersion() > MAX_PADDING_COUNT ? latest : Math.max(latest, version);
    }
    while (delegation == null && roster.getVersion() < latest) {
      FieldWriter padding = new FieldWriter().writeBoolean(RosterEntry.PADDING_TAG, true);
      appendEntry(
          RosterEntry.signProgramEntry(
              roster.getVersion() + 1, roster.getSettings(), padding, keys));
    }
    return Math.max(latest, roster.getVersion()) + 1;
  }

  private static boolean isActivePublisher(Member member) {
    return !member.revoked() && member.enrolment().publisher();
  }

  private static void requireDistrict(Delegation delegation, Enrolment enrolment) {
    if (!enrolment.district().equals(delegation.district())) {
      throw new IllegalArgumentException(
          String.format(
              "'%s' is in %s, and laptop '%s' may change only %s",
              enrolment.deviceId(),
              describeDistrict(enrolment.district()),
              delegation.name(),
              delegation.district().isEmpty()
                  ? "what is in no district"
                  : describeDistrict(delegation.district())));
    }
  }

  private static String describeDistrict(String district) {
    return district.isEmpty() ? "no district" : "district '" + district + "'";
  }
}
