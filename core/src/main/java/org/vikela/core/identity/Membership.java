package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** A device's view of the programme: the shared roster, plus later entries that it has stored. */
public final class Membership {
  private static final Table UPDATES = new Table(2, "roster_update");

  private final Identity identity;
  private final Roster roster;
  private final Member self;
  private final Transaction transaction;
  private final Map<Integer, RosterEntry> updatesByVersion = new HashMap<>();
  private final TreeMap<Integer, Member> updatedMembers = new TreeMap<>();
  private final List<Consumer<Member>> listeners = new ArrayList<>();
  private int version;

  public Membership(Identity identity, Transaction transaction) {
    this.identity = identity;
    this.transaction = transaction;
    roster = identity.roster();
    self = identity.getMember();
    version = roster.getVersion();
    transaction
        .getCommitted()
        .scan(UPDATES, (key, row) -> index(RosterEntry.read(new ByteReader(row))));
  }

  /** Returns the entry that this handset was enrolled with. */
  public Member getSelf() {
    return self;
  }

  public PrivateKeys getPrivateKeys() {
    return identity.keys();
  }

  /** Returns the roster that the device started with, without later entries. */
  public Roster getBaseRoster() {
    return roster;
  }

  /** Returns the highest version up to which this device has every entry. */
  public int getVersion() {
    return version;
  }

  /** Returns the latest known entry, which may be a revocation. */
  public @Nullable Member findMember(int index) {
    Member updated = updatedMembers.isEmpty() ? null : updatedMembers.get(index);
    return updated != null ? updated : roster.findMember(index);
  }

  public @Nullable Member findMember(String deviceId) {
    for (Member member : updatedMembers.values()) {
      if (member.enrolment().deviceId().equals(deviceId)) {
        return member;
      }
    }
    return roster.findMember(deviceId);
  }

  /**
   * Returns an entry of the handset that had {@code incarnation}, or null if this device has not
   * heard of that handset. Scans the log if the handset has been replaced.
   */
  public @Nullable Member findHandset(int index, long incarnation) {
    long generation = Member.getGenerationOf(incarnation);
    Member latest = findMember(index);
    if (latest == null || latest.generation() < generation) {
      return null;
    }
    for (int candidate = latest.version(); candidate > 0; candidate--) {
      Member member = findLoggedMember(candidate);
      if (member != null && member.index() == index && member.generation() == generation) {
        return member;
      }
    }
    return null;
  }

  /** Returns the latest known entry of every device, by index. Copies the whole roster. */
  public List<Member> listMembers() {
    List<Member> members = new ArrayList<>(roster.getMembers());
    int baseCount = members.size();
    updatedMembers.headMap(baseCount).forEach(members::set);
    members.addAll(updatedMembers.tailMap(baseCount).values());
    return members;
  }

  public PublicKeys getKeys(Member member) {
    return member.version() <= roster.getVersion()
        ? roster.getKeys(member.version())
        : getEntry(member.version()).keys();
  }

  /** Returns the entry with {@code entryVersion}, which this device must have. */
  public RosterEntry getEntry(int entryVersion) {
    RosterEntry update = updatesByVersion.get(entryVersion);
    return update != null ? update : roster.getEntry(entryVersion);
  }

  /**
   * Calls {@code listener} in the transaction that enrols, replaces or revokes a device. A newer
   * roster given at start-up causes no call, so features also check their state when they load it.
   */
  public void addListener(Consumer<Member> listener) {
    listeners.add(listener);
  }

  /** Verifies and stores {@code entry}, unless it is known. */
  public void accept(RosterEntry entry) {
    Member member = entry.member();
    if (member.version() <= version || updatesByVersion.containsKey(member.version())) {
      return;
    }
    if (!entry.isSignedBy(roster.getProgramKeys())) {
      throw new MalformedDataException(
          "roster entry " + member.version() + " is not signed by this programme");
    }
    byte[] key = new ByteWriter(Integer.BYTES).writeInt(member.version()).toByteArray();
    transaction.put(UPDATES, key, entry.write(new ByteWriter()).toByteArray());
    index(entry);
    if (member.equals(findMember(member.index()))) {
      listeners.forEach(listener -> listener.accept(member));
    }
  }

  /** Stores the entries of {@code newer} that this device lacks; they spread at its contacts. */
  public void importRoster(Roster newer) {
    if (!Arrays.equals(newer.getProgramKeys().signingKey(), roster.getProgramKeys().signingKey())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID, "the roster belongs to another programme");
    }
    for (int next = version + 1; next <= newer.getVersion(); next++) {
      accept(newer.getEntry(next));
    }
  }

  private @Nullable Member findLoggedMember(int entryVersion) {
    if (entryVersion <= roster.getVersion()) {
      return roster.getLoggedMember(entryVersion);
    }
    RosterEntry update = updatesByVersion.get(entryVersion);
    return update == null ? null : update.member();
  }

  private void index(RosterEntry entry) {
    Member member = entry.member();
    updatesByVersion.put(member.version(), entry);
    Member known = findMember(member.index());
    if (known == null || known.version() < member.version()) {
      updatedMembers.put(member.index(), member);
    }
    while (updatesByVersion.containsKey(version + 1)) {
      version++;
    }
  }
}
