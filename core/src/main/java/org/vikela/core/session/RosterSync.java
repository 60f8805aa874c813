package org.vikela.core.session;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.GroupKey;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Sends a peer the roster entries and the group key that it lacks, and stores what it sends. */
final class RosterSync implements Conversation {
  private static final int ENTRY = 1;
  private static final int GROUP_KEY = 2;

  /** An entry that does not imply that its sender has the earlier ones. */
  private static final int DETACHED_ENTRY = 3;

  /**
   * Asks for all revocations, because equal versions have different ones: the roster has forked.
   */
  private static final int REVOCATION_REQUEST = 4;

  /** This much precedes the notes, whose senders it may enrol; a longer backlog follows them. */
  private static final int OPENING_BYTES = 16 << 10;

  private final Membership membership;
  private final RosterLog log;
  private final Session session;
  private final Hello peerHello;
  private final Runnable sessionRequester;
  private final Set<Integer> sharedDetachedVersions = new HashSet<>();
  private boolean backlogPending;

  /** The session's sent count at the end of the backlog, or 0 before that. */
  private long backlogEndCount;

  /** Null until either end has detected a fork. */
  private @Nullable Iterator<RosterEntry> unsentRevocations;

  private int peerVersion;
  private int peerKeyGeneration;

  RosterSync(Membership membership, Session session, Runnable sessionRequester) {
    this.sessionRequester = sessionRequester;
    this.membership = membership;
    this.session = session;
    log = membership.getRoster().getLog();
    peerHello = session.getPeerHello();
    peerVersion = peerHello.rosterVersion();
    peerKeyGeneration = peerHello.keyGeneration();
    compareWithHello();
    sendRecords(OPENING_BYTES);
    backlogPending = peerVersion < log.getVersion();
  }

  static ByteWriter encodeEntry(RosterEntry entry) {
    return new ByteWriter().writeVarint(ENTRY).writeBytes(entry.getEncoded());
  }

  @Override
  public void onMessage(ByteReader message) {
    long code = message.readVarint();
    if (code == ENTRY) {
      RosterEntry entry = RosterEntry.decode(message.readBytes());
      membership.acceptEntry(entry);
      peerVersion = Math.max(peerVersion, entry.getMember().version());
      compareWithHello();
    } else if (code == DETACHED_ENTRY) {
      RosterEntry entry = RosterEntry.decode(message.readBytes());
      membership.acceptEntry(entry);
      sharedDetachedVersions.add(entry.getMember().version());
      compareWithHello();
    } else if (code == REVOCATION_REQUEST && unsentRevocations == null) {
      startRevocations();
    } else if (code == GROUP_KEY) {
      GroupKey key = new GroupKey(message.readBytes());
      membership.acceptGroupKey(key);
      peerKeyGeneration = Math.max(peerKeyGeneration, key.getGeneration());
    }
  }

  @Override
  public boolean sendBulk() {
    boolean sent = sendRecords(session.getBatchBytes());
    // The peer has refused the notes that needed the backlog, and a session offers a note once.
    if (backlogPending && peerVersion >= log.getVersion()) {
      backlogPending = false;
      backlogEndCount = session.getSentCount();
    } else if (isBacklogStored()) {
      session.close();
    }
    return sent;
  }

  @Override
  public boolean isAwaitingReply() {
    return backlogEndCount > 0;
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
    while (peerVersion < Math.min(version, log.getVersion())) {
      sendNextEntry();
    }
    if (version > log.getVersion()) {
      sendDetachedEntries();
    }
  }

  void sendDetachedEntries() {
    for (int version : membership.listDetachedVersions()) {
      if (version > peerVersion && sharedDetachedVersions.add(version)) {
        sendDetachedEntry(log.getEntry(version));
      }
    }
  }

  void sendDetachedEntry(RosterEntry entry) {
    session.send(
        Channel.ROSTER,
        new ByteWriter().writeVarint(DETACHED_ENTRY).writeBytes(entry.getEncoded()));
  }

  private void startRevocations() {
    unsentRevocations = membership.iterateRevocations();
    sendRevocations(OPENING_BYTES);
  }

  /** Returns the size of the sent entries. */
  private int sendRevocations(int maxBytes) {
    int sentBytes = 0;
    while (unsentRevocations != null && unsentRevocations.hasNext() && sentBytes < maxBytes) {
      RosterEntry entry = unsentRevocations.next();
      sendDetachedEntry(entry);
      sentBytes += entry.getEncoded().length;
    }
    return sentBytes;
  }

  /** Returns the size of the message. */
  private int sendNextEntry() {
    ByteWriter message = encodeEntry(log.getEntry(++peerVersion));
    int sizeBytes = message.size();
    session.send(Channel.ROSTER, message);
    return sizeBytes;
  }

  private boolean sendRecords(int maxBytes) {
    int sentBytes = sendRevocations(maxBytes);
    while (peerVersion < log.getVersion() && sentBytes < maxBytes) {
      sentBytes += sendNextEntry();
    }
    return sendGroupKey() || sentBytes > 0;
  }

  /** The key follows the withdrawals that it excludes, so the peer commits it no earlier. */
  private boolean sendGroupKey() {
    GroupKey key = log.findGroupKey();
    if (key == null
        || key.getGeneration() <= peerKeyGeneration
        || key.getRosterVersion() > Math.min(peerVersion, log.getVersion())
        || membership.findWithdrawal(session.getPeer()) != null) {
      return false;
    }
    peerKeyGeneration = key.getGeneration();
    session.send(
        Channel.ROSTER, new ByteWriter().writeVarint(GROUP_KEY).writeBytes(key.getEncoded()));
    return true;
  }

  /** Records the peer as a witness once this device has its entries, or else detects a fork. */
  private void compareWithHello() {
    // An older peer compares once it has caught up, unless this digest is 0.
    boolean comparable =
        membership.getRevocationDigest() == 0
            ? log.getVersion() >= peerHello.rosterVersion()
            : log.getVersion() == peerHello.rosterVersion();
    if (comparable
        && peerHello.revocationDigest() != 0
        && peerHello.revocationDigest() != membership.getRevocationDigest()) {
      if (unsentRevocations == null) {
        session.send(Channel.ROSTER, new ByteWriter().writeVarint(REVOCATION_REQUEST));
        startRevocations();
      }
    } else if (!peerHello.rosterInDoubt() && log.getVersion() >= peerHello.rosterVersion()) {
      membership.recordWitness(session.getPeer());
    }
  }
}
