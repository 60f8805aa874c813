package org.vikela.core.session;

import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Sends a peer the roster entries that it lacks, and stores those that it sends. */
final class RosterSync implements Conversation {
  private static final int ENTRIES_PER_MESSAGE = 256;

  private final Membership membership;
  private final Session session;
  private int peerVersion;

  RosterSync(Membership membership, Session session) {
    this.membership = membership;
    this.session = session;
    peerVersion = session.getPeerRosterVersion();
    sendBulk();
  }

  @Override
  public void onMessage(ByteReader message) {
    for (int count = 0; count < ENTRIES_PER_MESSAGE && message.hasRemaining(); count++) {
      RosterEntry entry = RosterEntry.decode(message.readBytes());
      membership.acceptEntry(entry);
      peerVersion = Math.max(peerVersion, entry.getMember().version());
    }
  }

  @Override
  public boolean sendBulk() {
    int lastVersion = Math.min(membership.getVersion(), peerVersion + ENTRIES_PER_MESSAGE);
    if (lastVersion <= peerVersion) {
      return false;
    }
    ByteWriter message = new ByteWriter();
    while (peerVersion < lastVersion) {
      message.writeBytes(membership.getRoster().getLog().getEntry(++peerVersion).getEncoded());
    }
    session.send(Channel.ROSTER, message);
    return true;
  }
}
