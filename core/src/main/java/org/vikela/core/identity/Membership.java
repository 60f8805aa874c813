package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** A device's view of the programme: who it is, who else is enrolled, and their group key. */
public final class Membership {
  private final Identity identity;

  private final StoredRosterLog log;
  private final Roster roster;
  private final RosterRecovery recovery;
  private final RosterBackup backup;
  private final RevokedHandsets revokedHandsets;
  private final List<Consumer<Member>> listeners = new ArrayList<>();
  private final List<Runnable> groupKeyListeners = new ArrayList<>();
  private final List<Runnable> settingsListeners = new ArrayList<>();
  private final List<Runnable> moveListeners = new ArrayList<>();
  private final List<Runnable> entryListeners = new ArrayList<>();
  private final FacilityKeyring keyring;
  private final Standings standings;
  private final OwnHandset own;
  private GroupCipher groupCipher;

  public Membership(Identity identity, Kernel kernel) {
    Transaction transaction = kernel.getTransaction();
    this.identity = identity;
    log = new StoredRosterLog(identity.roster(), transaction);
    roster = log.getRoster();
    backup = new RosterBackup(kernel, identity.keys(), log);
    List<RosterEntry> restoredEntries = backup.reconcileEntries();
    revokedHandsets = new RevokedHandsets(kernel, roster, log.getRevocationVersion());
    own = new OwnHandset(kernel, roster, identity);
    keyring = new FacilityKeyring(roster, identity.keys(), getSelf().index());
    recovery = new RosterRecovery(transaction);
    standings = new Standings(kernel, roster, recovery, revokedHandsets);
    restoredEntries.forEach(standings::recordRevocations);
    if (transaction.getLostRows().affectsAny(StoredRosterLog.ENTRIES, StoredRosterLog.STATE)) {
      recovery.startRecovery();
    }
    groupCipher = new GroupCipher(log.getProgramKeys(), log.findGroupKey());
  }

  /** Returns this handset's entry. An edit changes its name, village or right to publish. */
  public Member getSelf() {
    return own.getSelf();
  }

  /** Returns what no entry changes: a move takes effect with a reload, which it requests. */
  public OwnIndexes getOwnIndexes() {
    return own.getIndexes();
  }

  public boolean isOfOwnVillage(Member member) {
    return member.villageIndex() == getSelf().villageIndex();
  }

  /** Returns whether this handset knows that it was revoked or replaced. */
  public boolean isWithdrawn() {
    return own.isWithdrawn();
  }

  /** Returns whether the programme's key has revoked this handset, which no cut can undo. */
  public boolean isFinallyRevoked() {
    Member self = getSelf();
    return (revokedHandsets.containsHandset(self.index(), self.getFirstIncarnation())
            && roster.getStanding(self.index(), self.generation()) != Standing.REVOKED)
        || roster.listEntries(self.index()).stream()
            .anyMatch(
                entry ->
                    !entry.getMember().isDelegated()
                        && entry.findVoidEnrolmentId() == null
                        && entry.listRevokedGenerations().contains(self.generation()));
  }

  /** Returns whether this handset is withdrawn, and a later cut or move can undo that. */
  public boolean mayBeReinstated() {
    return own.mayBeReinstated();
  }

  /** Returns whether a handset works, and a revoked laptop has signed an entry at its index. */
  public boolean isReinstated(int index, long generation) {
    return roster.getStanding(index, generation) == Standing.ENROLLED
        && !roster.getHistory(index).hasConcurrentHandset()
        && roster.getHistory(index).listAllEntries().stream()
            .anyMatch(entry -> roster.getDelegations().isRevoked(entry.getMember().delegationId()));
  }

  /** Returns the entry that proves that {@code handset} was revoked or replaced, if it was. */
  public @Nullable RosterEntry findWithdrawal(Member handset) {
    Member latest = findMember(handset.index());
    if (latest == null || (!latest.revoked() && latest.generation() == handset.generation())) {
      return null;
    }
    List<RosterEntry> proof =
        roster.listWithdrawalProof(roster.getHistory(handset.index()).getKeyEntry(handset));
    return proof.isEmpty() ? null : proof.get(0);
  }

  /**
   * Returns the entries that prove that the handset with {@code agreementKey} was withdrawn, or
   * none. Unlike a generation, the key tells apart the handsets that two laptops have enrolled.
   */
  public List<RosterEntry> listWithdrawalProof(int index, byte[] agreementKey) {
    Member latest = findMember(index);
    RosterEntry handset =
        latest == null
                || (!latest.revoked()
                    && Arrays.equals(getKeys(latest).agreementKey(), agreementKey))
            ? null
            : roster.findEntryByKey(index, agreementKey);
    return handset == null ? List.of() : roster.listWithdrawalProof(handset);
  }

  /** Returns an entry of this handset, one of the programme's key if any, and then its proofs. */
  public List<RosterEntry> listOwnEntries() {
    return own.listEntries();
  }

  /** Returns the standing of the handset that had {@code incarnation}. */
  public Standing getStanding(int index, long incarnation) {
    return standings.getStanding(index, incarnation);
  }

  /**
   * Calls {@code listener}, in the same transaction, with each device index whose handsets may have
   * another {@link #getStanding standing}. A load causes no call, although it can change any.
   */
  public void addStandingListener(IntConsumer listener) {
    standings.addListener(listener);
  }

  /** Returns a handset's cut. A change calls the standing or the settings listeners. */
  public CatalogCut getCatalogCut(int index, long generation) {
    return standings.getCatalogCut(index, generation);
  }

  /** Returns the entry in force at {@code rosterVersion}, or else the earliest known one. */
  public @Nullable Member findMemberAt(int index, int rosterVersion) {
    return roster.findMemberAt(index, rosterVersion);
  }

  /** Returns 16 hexadecimal digits that tell this programme from any other. */
  public String getProgramId() {
    return String.format(
        Locale.ROOT, "%016x", new ByteReader(log.getProgramKeys().signingKey()).readLong());
  }

  public PrivateKeys getPrivateKeys() {
    return identity.keys();
  }

  /** Returns a view that follows the entries that this device learns. */
  public Roster getRoster() {
    return roster;
  }

  /** See {@link Roster#getVersion}. */
  public int getVersion() {
    return roster.getVersion();
  }

  /** Returns the latest known entry, which may be a revocation. */
  public @Nullable Member findMember(int index) {
    return roster.findMember(index);
  }

  public @Nullable Member findMember(String deviceId) {
    return roster.findMember(deviceId);
  }

  /**
   * Returns the latest entry of the handset that had {@code incarnation}, or null if this device
   * has not heard of that handset.
   */
  public @Nullable Member findHandset(int index, long incarnation) {
    Member handset = roster.findHandset(index, Member.getGenerationOf(incarnation), entry -> true);
    Member latest = handset == null ? null : findMember(index);
    return latest != null && handset != null && latest.generation() == handset.generation()
        ? latest
        : handset;
  }

  /** As {@link #findHandset}, but only a device's handset with {@code agreementKey}. */
  public @Nullable Member findHandset(int index, long incarnation, byte[] agreementKey) {
    Member handset = findHandset(index, incarnation);
    if (handset == null || !Arrays.equals(getKeys(handset).agreementKey(), agreementKey)) {
      RosterEntry other = roster.findEntryByKey(index, agreementKey);
      handset = other == null ? null : other.getMember();
    }
    return handset == null
            || handset.isFacility()
            || handset.generation() != Member.getGenerationOf(incarnation)
        ? null
        : handset;
  }

  /**
   * Returns whether {@code verifier} accepts the keys of {@code handset}, or of one that another
   * laptop has enrolled with the same generation.
   */
  public boolean verifyHandset(Member handset, Predicate<PublicKeys> verifier) {
    PublicKeys keys = getKeys(handset);
    return verifier.test(keys)
        || roster.getHistory(handset.index()).listHandsetEntries(handset.generation()).stream()
            .map(RosterEntry::getKeys)
            .anyMatch(other -> other.getId() != keys.getId() && verifier.test(other));
  }

  /** As {@link #findHandset}, but among the entries that grant the right to publish. */
  public @Nullable Member findPublisherEntry(int index, long incarnation) {
    return roster.findHandset(
        index, Member.getGenerationOf(incarnation), entry -> entry.enrolment().publisher());
  }

  /** See {@link Roster#getMembers}. */
  public List<Member> listMembers() {
    return roster.getMembers();
  }

  public PublicKeys getKeys(Member member) {
    return roster.getKeys(member);
  }

  /** Returns the latest entry at {@code index} if it is a facility's, which may be revoked. */
  public @Nullable Member findFacility(int index) {
    return roster.findFacility(index);
  }

  /** Returns the facilities of which a device is a member, by index. */
  public List<Member> listFacilities(int deviceIndex) {
    return roster.listFacilities(deviceIndex);
  }

  /** Returns the checks for an id that two laptops have enrolled. */
  public IdClaims getIdClaims() {
    return new IdClaims(roster);
  }

  /** Returns the address of a new note to {@code id}: its entry, or its aliased facility. */
  public @Nullable Member findDestination(String id) {
    Member named = findMember(id);
    if (named == null) {
      return null;
    }
    List<Member> aliased = roster.listFacilities(named.index(), Facility::aliasIndexes);
    return aliased.isEmpty() ? named : aliased.get(0);
  }

  /** Returns whether a device is {@code destinationIndex}, or a member of that facility. */
  public boolean isRecipient(int deviceIndex, int destinationIndex) {
    if (deviceIndex == destinationIndex) {
      return true;
    }
    return findFacility(destinationIndex) != null
        && listRecipients(destinationIndex).contains(deviceIndex);
  }

  /** Returns the devices that receive notes to {@code destinationIndex}. */
  public List<Integer> listRecipients(int destinationIndex) {
    Member entry = findFacility(destinationIndex);
    return entry == null
        ? Collections.singletonList(destinationIndex)
        : Objects.requireNonNull(entry.facility()).memberIndexes();
  }

  /**
   * Returns a facility's keys of one generation: none if this handset was never given it or a later
   * one, or still lacks the entries that wrap it, and several only after a fork.
   */
  public List<PrivateKeys> listFacilityKeys(int facilityIndex, int keyGeneration) {
    return keyring.listKeys(facilityIndex, keyGeneration);
  }

  public ProgramSettings getSettings() {
    return roster.getSettings();
  }

  /** Calls {@code listener} in the transaction that stores settings or a cut. */
  public void addSettingsListener(Runnable listener) {
    settingsListeners.add(listener);
  }

  /** Returns the cipher of the newest group key; a rotation replaces it. */
  public GroupCipher getGroupCipher() {
    return groupCipher;
  }

  /**
   * Calls {@code listener} in the transaction that enrols, edits, replaces or revokes a device, or
   * changes a facility. A newer roster given at start-up causes no call, so features also check
   * their state when they load it.
   */
  public void addListener(Consumer<Member> listener) {
    listeners.add(listener);
  }

  /** Calls {@code listener} in the transaction that stores any entry. */
  public void addEntryListener(Runnable listener) {
    entryListeners.add(listener);
  }

  /** Calls {@code listener} in the transaction that moves this handset to another village. */
  public void addMoveListener(Runnable listener) {
    moveListeners.add(listener);
  }

  /** Calls {@code listener} in the transaction that stores a newer group key. */
  public void addGroupKeyListener(Runnable listener) {
    groupKeyListeners.add(listener);
  }

  /** Verifies and stores {@code entry} if it is new. One of an unknown delegation is ignored. */
  public boolean acceptEntry(RosterEntry entry) {
    PublicKeys signerKeys = roster.containsEntry(entry) ? null : roster.findSignerKeys(entry);
    if (signerKeys == null) {
      return false;
    }
    requireSignature(entry.isSignedBy(signerKeys), "roster entry " + entry.getMember().version());
    saveEntry(entry);
    return true;
  }

  /** As {@link #acceptEntry}, for entries in any order. */
  public void acceptEntries(List<RosterEntry> entries) {
    entries.stream().filter(entry -> !entry.getMember().isDelegated()).forEach(this::acceptEntry);
    entries.stream().filter(entry -> entry.getMember().isDelegated()).forEach(this::acceptEntry);
  }

  /**
   * Verifies and stores {@code key} if it is newer. It must follow all entries of its sender, or
   * this device could pass it on to a handset that it excludes.
   */
  public void acceptGroupKey(GroupKey key) {
    if (log.isNewer(key) && key.getRosterVersion() <= getVersion() && !isWithdrawn()) {
      requireSignature(key.isSignedBy(log.getProgramKeys()), "group key " + key.getGeneration());
      log.saveGroupKey(key);
      backup.recordGroupKey(key);
      groupCipher = new GroupCipher(log.getProgramKeys(), key);
      groupKeyListeners.forEach(Runnable::run);
    }
  }

  /** Adds every entry of {@code other} that this device lacks, in one transaction. */
  public void importRoster(RosterLog other) {
    importEntries(other, 0, other.getEntryCount());
    finishImport(other);
  }

  /**
   * Adds {@code count} entries of {@code other} from {@code firstPosition}, so that a large roster
   * can take several transactions. {@link #finishImport} follows the last.
   */
  public void importEntries(RosterLog other, int firstPosition, int count) {
    roster.requireSameProgram(other);
    int endPosition = Math.min(other.getEntryCount(), firstPosition + count);
    for (int next = firstPosition; next < endPosition; next++) {
      int position = next;
      other.visitEntry(
          position,
          (member, id) -> {
            if (roster.findPosition(member.index(), id) >= 0) {
              return;
            } else if (other.isVerifiedByProgram()) {
              saveEntry(other.readEntry(position));
            } else {
              acceptEntry(other.readEntry(position));
            }
          });
    }
  }

  /** Takes the group key of {@code other}, and ends a recovery if this device had nothing more. */
  public void finishImport(RosterLog other) {
    roster.requireSameProgram(other);
    GroupKey key = other.findGroupKey();
    if (key != null) {
      acceptGroupKey(key);
    }
    if (log.getEntryCount() == other.getEntryCount() && !standings.isProvedOutdated()) {
      recovery.finishRecovery();
    }
  }

  /** Records that the store is old or damaged, so that withdrawals may have been forgotten. */
  public void startRecovery() {
    recovery.startRecovery();
  }

  /**
   * Returns whether {@link #isStandingKnown} is false for any device but a hub, which may be the
   * only peer that this device ever has.
   */
  public boolean isRecovering() {
    return recovery.isRecovering()
        && (standings.isProvedOutdated()
            || roster.listHubs().stream().noneMatch(hub -> recovery.isWitness(hub.deviceIndex())));
  }

  /** Returns the refusal of an unknown {@code subject}, which is temporary during a recovery. */
  public RequestRejectedException rejectUnknown(String subject) {
    String message = subject + " is not in the roster";
    return isRecovering()
        ? new RequestRejectedException(
            Reason.UNAVAILABLE,
            message + ", which may be outdated after a reset; retry after meeting other devices")
        : new RequestRejectedException(Reason.INVALID, message);
  }

  /**
   * Returns false if this device may have forgotten a withdrawal of {@code memberIndex}: from
   * {@link #startRecovery} until a roster is imported, or received from another device than that.
   */
  public boolean isStandingKnown(int memberIndex) {
    return standings.isStandingKnown(memberIndex);
  }

  /** Returns whether a recovering peer may rely on this device's roster. */
  public boolean canWitness() {
    return !standings.isProvedOutdated() && recovery.canWitness();
  }

  /** Records that this device has every entry of {@code peer}, which {@link #canWitness}. */
  public void recordWitness(Member peer) {
    if (!recovery.canWitness() || !standings.isProvedOutdated()) {
      recovery.recordWitness(peer.index());
    }
  }

  public RevokedHandsets getRevokedHandsets() {
    return revokedHandsets;
  }

  private void saveEntry(RosterEntry entry) {
    int index = entry.getMember().index();
    Member previous = findMember(index);
    int previousVillageIndex = getSelf().villageIndex();
    List<Integer> otherIndexes = log.saveEntry(entry);
    backup.recordEntry(entry);
    own.onEntryAdded(index == getSelf().index() || otherIndexes.contains(getSelf().index()));
    standings.recordRevocations(entry);
    standings.notifyEntry(index);
    Member member = findMember(index);
    if (member != null && (!member.equals(previous) || member.isFacility() || isKeyEntry(entry))) {
      listeners.forEach(listener -> listener.accept(member));
    }
    for (int otherIndex : otherIndexes) {
      standings.notifyEntry(otherIndex);
      Member other = findMember(otherIndex);
      if (other != null) {
        listeners.forEach(listener -> listener.accept(other));
      }
    }
    if (getSelf().villageIndex() != previousVillageIndex) {
      moveListeners.forEach(Runnable::run);
    }
    if (index == RosterEntry.SETTINGS_INDEX) {
      settingsListeners.forEach(Runnable::run);
    }
    entryListeners.forEach(Runnable::run);
  }

  private boolean isKeyEntry(RosterEntry entry) {
    return roster.getHistory(entry.getMember().index()).getKeyEntry().getId() == entry.getId();
  }

  private static void requireSignature(boolean valid, String subject) {
    if (!valid) {
      throw new MalformedDataException(subject + " is not signed by this programme");
    }
  }
}
