package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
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
  private final FacilityKeyring keyring;
  private final Standings standings;
  private Member self;
  private GroupCipher groupCipher;

  public Membership(Identity identity, Kernel kernel) {
    Transaction transaction = kernel.getTransaction();
    this.identity = identity;
    self = identity.getMember();
    log = new StoredRosterLog(identity.roster(), transaction);
    roster = log.getRoster();
    backup = new RosterBackup(kernel, identity.keys(), log);
    List<RosterEntry> restoredEntries = backup.reconcileEntries();
    revokedHandsets = new RevokedHandsets(kernel, roster, log.getRevocationVersion());
    self = roster.findLatestEdit(self);
    keyring = new FacilityKeyring(roster, identity.keys(), self.index());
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
    return self;
  }

  public boolean isOfOwnVillage(Member member) {
    return member.villageIndex() == self.villageIndex();
  }

  /** Returns whether this handset knows that it was revoked or replaced, which is final. */
  public boolean isWithdrawn() {
    return findWithdrawal(self) != null;
  }

  /** Returns the entry that proves that {@code handset} was revoked or replaced, if it was. */
  public @Nullable RosterEntry findWithdrawal(Member handset) {
    Member latest = findMember(handset.index());
    return latest != null && latest.withdrawsHandset(handset)
        ? roster.getSignedEntry(latest)
        : null;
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

  /** Returns the highest version up to which this device has every entry. */
  public int getVersion() {
    return log.getVersion();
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
    return handset == null ? null : roster.applyRevocation(handset);
  }

  /** As {@link #findHandset}, but among the entries that grant the right to publish. */
  public @Nullable Member findPublisherEntry(int index, long incarnation) {
    return roster.findHandset(
        index, Member.getGenerationOf(incarnation), entry -> entry.enrolment().publisher());
  }

  /** Returns a view of the latest known entry of every device and facility, by index. */
  public List<Member> listMembers() {
    return roster.getMembers();
  }

  /** Returns the versions above {@link #getVersion} from a note file or a handshake. */
  public int[] listDetachedVersions() {
    return log.listDetachedVersions().toArray();
  }

  /** Returns the latest entries of the devices and facilities that {@link #listMembers} omits. */
  public List<Member> listDetachedMembers() {
    return log.listDetachedMembers();
  }

  public PublicKeys getKeys(Member member) {
    return log.getKeys(member.version());
  }

  /** Returns the latest entry at {@code index} if it is a facility's, which may be revoked. */
  public @Nullable Member findFacility(int index) {
    return roster.findFacility(index);
  }

  /** Returns the facilities of which a device is a member, by index. */
  public List<Member> listFacilities(int deviceIndex) {
    return roster.listFacilities(deviceIndex);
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

  /** Calls {@code listener} in the transaction that moves this handset to another village. */
  public void addMoveListener(Runnable listener) {
    moveListeners.add(listener);
  }

  /** Calls {@code listener} in the transaction that stores a newer group key. */
  public void addGroupKeyListener(Runnable listener) {
    groupKeyListeners.add(listener);
  }

  /** Returns a value that is equal on two devices if they know of the same revoked handsets. */
  public long getRevocationDigest() {
    return roster.getRevocations().getDigest();
  }

  /** Returns the entries behind {@link #getRevocationDigest}, the highest version first. */
  public Iterator<RosterEntry> iterateRevocations() {
    return roster.getRevocations().iterateEntries();
  }

  /** Verifies and stores {@code entry} if its version is new, or it withdraws another handset. */
  public void acceptEntry(RosterEntry entry) {
    int version = entry.getMember().version();
    if (!log.hasEntry(version)) {
      requireSignature(entry.isSignedBy(log.getProgramKeys()), "roster entry " + version);
      saveEntry(entry);
    } else if (log.isNewForkedRevocation(entry)) {
      requireSignature(entry.isSignedBy(log.getProgramKeys()), "roster entry " + version);
      saveForkedRevocation(entry);
    }
  }

  /**
   * Verifies and stores {@code key} if it is newer. It is ignored while a withdrawal that it
   * excludes is unknown, because this device would pass it on to the withdrawn handset.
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

  /** Rejects {@code other} if one of {@code entryCount} entries differs from this device's. */
  public void requireSameEntries(RosterLog other, int firstVersion, int entryCount) {
    log.requireSameProgram(other);
    log.requireSameEntries(other, firstVersion, entryCount);
  }

  /** Imports {@code entry} and returns true if it is a revocation whose version has another. */
  public boolean importForkedRevocation(RosterEntry entry) {
    boolean forked = entry.getMember().isDeviceRevocation() && log.hasOtherEntry(entry);
    if (forked && log.isNewForkedRevocation(entry)) {
      saveForkedRevocation(entry);
    }
    return forked;
  }

  /**
   * Imports the next {@code maxEntryCount} entries of {@code newer}, so that a large roster can
   * take several transactions, and returns whether the import is complete.
   */
  public boolean importEntries(RosterLog newer, int maxEntryCount) {
    log.requireSameProgram(newer);
    int lastVersion = Math.min(newer.getVersion(), getVersion() + maxEntryCount);
    for (int version = getVersion() + 1; version <= lastVersion; version++) {
      if (!log.hasEntry(version)) {
        saveEntry(newer.getEntry(version));
      }
    }
    GroupKey key = newer.findGroupKey();
    if (key != null) {
      acceptGroupKey(key);
    }
    if (getVersion() == newer.getVersion() && !standings.isProvedOutdated()) {
      recovery.finishRecovery();
    }
    return lastVersion == newer.getVersion();
  }

  /** Records that the store is old or damaged, so that withdrawals may have been forgotten. */
  public void startRecovery() {
    recovery.startRecovery();
  }

  /** Returns whether {@link #isStandingKnown} is false for any device. */
  public boolean isRecovering() {
    return recovery.isRecovering();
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

  private void recordChange(RosterEntry entry) {
    backup.recordEntry(entry);
    standings.recordRevocations(entry);
    standings.notifyEntry(entry.getMember().index());
  }

  private void saveEntry(RosterEntry entry) {
    log.saveEntry(entry);
    Member member = entry.getMember();
    recordChange(entry);
    if (member.equals(findMember(member.index()))) {
      int previousVillageIndex = self.villageIndex();
      if (member.index() == self.index()) {
        self = roster.findLatestEdit(self);
      }
      listeners.forEach(listener -> listener.accept(member));
      if (self.villageIndex() != previousVillageIndex) {
        moveListeners.forEach(Runnable::run);
      }
    } else if (member.index() == RosterEntry.SETTINGS_INDEX) {
      settingsListeners.forEach(Runnable::run);
    }
  }

  private void saveForkedRevocation(RosterEntry entry) {
    Member previous = findMember(entry.getMember().index());
    log.saveForkedRevocation(entry);
    recordChange(entry);
    Member latest = findMember(entry.getMember().index());
    if (latest != null && !latest.equals(previous)) {
      listeners.forEach(listener -> listener.accept(latest));
    }
  }

  private static void requireSignature(boolean valid, String subject) {
    if (!valid) {
      throw new MalformedDataException(subject + " is not signed by this programme");
    }
  }
}
