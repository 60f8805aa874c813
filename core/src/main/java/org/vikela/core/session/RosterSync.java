package org.vikela.core.session;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.EntrySet;
import org.vikela.core.identity.GroupKey;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Gives both ends the union of their roster entries, and the newer group key. Equal sets cost no
 * message. The versions above the peer's are sent at once, which is all that one laptop's changes
 * need. If the digests still differ, a {@link RosterReconciler} finds the rest.
 */
final class RosterSync implements Conversation {
  /** An entry whose sender has one for each lower version. */
  private static final int ENTRY = 1;

  private static final int GROUP_KEY = 2;

  /** Any other entry. {@link WithdrawalSync} and {@link RosterReconciler} use codes 4 to 9. */
  private static final int DETACHED_ENTRY = 3;

  /** This much precedes the notes, whose senders it may enrol; a longer backlog follows them. */
  private static final int OPENING_BYTES = 16 << 10;

  private final Membership membership;
  private final Roster roster;
  private final EntrySet entries;
  private final Session session;
  private final Hello peerHello;
  private final Runnable sessionRequester;
  private final RosterReconciler reconciler;
  private final Set<Integer> sharedDetachedVersions = new HashSet<>();
  private boolean backlogPending;

  /** The session's sent count at the end of the backlog, or 0 before that. */
  private long backlogEndCount;

  /** The same for the entries of an exchange, until the peer has acknowledged them. */
  private long reconciledEndCount;

  /** Null unless the peer is of release 0.5.0, and this device has reached its version. */
  private @Nullable WithdrawalSync withdrawalSync;

  /** The digest that the peer will have once it has stored what this end has sent. */
  private long peerDigest;

  /** Whether {@link #peerDigest} derives from this device's set, and no longer from the hello. */
  private boolean peerDigestDerived;

  /** Since the latest exchange started. An entry is ignored if it precedes its delegation. */
  private boolean hasIgnoredEntry;

  private boolean hasNewEntry;
  private boolean wasSynchronized;
  private int peerVersion;
  private int peerKeyGeneration;

  RosterSync(Membership membership, Session session, Runnable sessionRequester) {
    this.sessionRequester = sessionRequester;
    this.membership = membership;
    this.session = session;
    roster = membership.getRoster();
    entries = roster.getEntrySet();
    peerHello = session.getPeerHello();
    peerVersion = peerHello.rosterVersion();
    peerKeyGeneration = peerHello.keyGeneration();
    peerDigest = peerHello.rosterDigest() == null ? 0 : peerHello.rosterDigest();
    reconciler = new RosterReconciler(roster, session, this::derivePeerDigest, this::onReconciled);
    compareWithHello();
    sendRecords(OPENING_BYTES);
    backlogPending = peerVersion < entries.getVersion();
  }

  static ByteWriter encodeDetachedEntry(RosterEntry entry) {
    return new ByteWriter().writeVarint(DETACHED_ENTRY).writeBytes(entry.getEncoded());
  }

  @Override
  public void onMessage(ByteReader message) {
    long code = message.readVarint();
    if (code == ENTRY || code == DETACHED_ENTRY) {
      RosterEntry entry = RosterEntry.decode(message.readBytes());
      if (membership.acceptEntry(entry)) {
        peerDigest += peerDigestDerived ? entry.getId() : 0;
        hasNewEntry = true;
      } else if (!roster.containsEntry(entry)) {
        hasIgnoredEntry = true;
      }
      if (code == ENTRY) {
        peerVersion = Math.max(peerVersion, entry.getMember().version());
      } else if (!entry.getMember().isDelegated()) {
        sharedDetachedVersions.add(entry.getMember().version());
      }
      if (!wasSynchronized) {
        compareWithHello();
      }
    } else if (code == GROUP_KEY) {
      GroupKey key = new GroupKey(message.readBytes());
      membership.acceptGroupKey(key);
      peerKeyGeneration = Math.max(peerKeyGeneration, key.getGeneration());
    } else if (reconciler.onMessage(code, message)) {
      reconciler.sendQueued(OPENING_BYTES);
    }
  }

  @Override
  public boolean sendBulk() {
    boolean sent = sendRecords(session.getBatchBytes());
    if (reconciler.isActive()) {
      return sent;
    }
    if (reconciledEndCount > 0 && session.getAcknowledgedCount() >= reconciledEndCount) {
      reconciledEndCount = 0;
      backlogPending |= session.wasNoteRefused();
    }
    // The peer has refused the notes that needed the backlog, and a session offers a note once.
    if (backlogPending && peerVersion >= entries.getVersion()) {
      backlogPending = false;
      backlogEndCount = session.getSentCount();
    } else if (isBacklogStored() && session.getPlan().isPersistent()) {
      // A persistent session offers refused notes again by itself.
      backlogEndCount = 0;
    } else if (isBacklogStored()) {
      session.close();
    }
    return sent;
  }

  @Override
  public boolean isAwaitingReply() {
    return backlogEndCount > 0 || reconciler.isActive();
  }

  @Override
  public void onClosed(boolean acknowledged) {
    if (isBacklogStored()) {
      sessionRequester.run();
    }
  }

  private boolean isBacklogStored() {
    return backlogEndCount > 0 && session.getAcknowledgedCount() >= backlogEndCount;
  }

  void sendEntriesUpTo(int version) {
    while (peerVersion < Math.min(version, entries.getVersion())) {
      sendNextVersion();
    }
    if (version > entries.getVersion()) {
      sendDetachedEntries();
    }
  }

  void sendDetachedEntries() {
    for (int version : entries.listDetachedVersions()) {
      if (version > peerVersion && sharedDetachedVersions.add(version)) {
        listProgramEntries(version).forEach(this::sendDetachedEntry);
      }
    }
  }

  void sendDetachedEntry(RosterEntry entry) {
    if (peerHello.rosterDigest() != null || !entry.getMember().isDelegated()) {
      session.send(Channel.ROSTER, encodeDetachedEntry(entry));
    }
  }

  /** Returns the size of the messages. */
  private int sendNextVersion() {
    int sizeBytes = 0;
    for (RosterEntry entry : listProgramEntries(++peerVersion)) {
      ByteWriter message = new ByteWriter().writeVarint(ENTRY).writeBytes(entry.getEncoded());
      sizeBytes += message.size();
      session.send(Channel.ROSTER, message);
      peerDigest += entry.getId();
    }
    return sizeBytes;
  }

  private List<RosterEntry> listProgramEntries(int version) {
    List<RosterEntry> found = new ArrayList<>();
    for (int position :
        entries.listPositions(EntrySet.getFirstKey(version), EntrySet.getFirstKey(version + 1))) {
      if (!roster.getLog().readMember(position).isDelegated()) {
        found.add(roster.getLog().readEntry(position));
      }
    }
    return found;
  }

  private boolean sendRecords(int maxBytes) {
    int sentBytes = withdrawalSync == null ? 0 : withdrawalSync.sendQueued(maxBytes);
    while (peerVersion < entries.getVersion() && sentBytes < maxBytes) {
      sentBytes += sendNextVersion();
    }
    if (peerHello.rosterDigest() != null
        && peerVersion == entries.getVersion()
        && !reconciler.isActive()) {
      if (peerDigest == entries.getDigest()) {
        markSynchronized();
      } else {
        reconciler.startExchange();
      }
    }
    sentBytes += reconciler.sendQueued(maxBytes);
    return sendGroupKey() || sentBytes > 0;
  }

  private void derivePeerDigest() {
    peerDigest = entries.getDigest();
    peerDigestDerived = true;
    hasIgnoredEntry = false;
    hasNewEntry = false;
  }

  private void markSynchronized() {
    peerDigestDerived = true;
    if (!wasSynchronized) {
      wasSynchronized = true;
      recordWitness();
    }
  }

  private void onReconciled() {
    if (reconciler.takeSentEntryCount() > 0) {
      reconciledEndCount = session.getSentCount();
    }
    if (hasIgnoredEntry && hasNewEntry) {
      reconciler.startExchange();
      session.requestPoll();
    } else {
      markSynchronized();
    }
  }

  /** The key follows the withdrawals that it excludes, so the peer commits it no earlier. */
  private boolean sendGroupKey() {
    GroupKey key = roster.getLog().findGroupKey();
    if (key == null
        || key.getGeneration() <= peerKeyGeneration
        || key.getRosterVersion() > Math.min(peerVersion, entries.getVersion())
        || (peerHello.rosterDigest() != null
            && (reconciler.isActive() || peerDigest != entries.getDigest()))
        || session.isPeerWithdrawn(membership)) {
      return false;
    }
    peerKeyGeneration = key.getGeneration();
    session.send(
        Channel.ROSTER, new ByteWriter().writeVarint(GROUP_KEY).writeBytes(key.getEncoded()));
    return true;
  }

  /** Records the peer as a witness if its hello proves that this device has all its entries. */
  private void compareWithHello() {
    Long helloDigest = peerHello.rosterDigest();
    if (entries.getVersion() < peerHello.rosterVersion()) {
      return;
    } else if (helloDigest == null && withdrawalSync == null) {
      withdrawalSync = new WithdrawalSync(roster, session);
      if (withdrawalSync.hasPeerWithdrawals()) {
        recordWitness();
      }
    } else if (helloDigest != null
        && !reconciler.isActive()
        && helloDigest == entries.computeDigestUpTo(peerHello.rosterVersion())) {
      recordWitness();
    }
  }

  private void recordWitness() {
    if (!peerHello.rosterInDoubt()) {
      membership.recordWitness(session.getPeer());
    }
  }
}
