package org.vikela.core.session;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/** The discovery channel: one report from each end when the session opens. */
final class DiscoveryExchange implements Conversation {
  private static final int REPORT_CODE = 1;
  private static final int CONTACTS_TAG = 1;

  /** Present if the sender has not heard the receiver, which must then dial when invited. */
  private static final int INVITATION_COUNT_TAG = 2;

  private final Discovery discovery;
  private final PeerState peer;
  private boolean reportReceived;

  DiscoveryExchange(Discovery discovery, Session session, PeerState peer) {
    this.discovery = discovery;
    this.peer = peer;
    ByteWriter message = new ByteWriter().writeByte(REPORT_CODE);
    FieldWriter fields =
        new FieldWriter(message)
            .writeFields(CONTACTS_TAG, discovery.createReport(session.getPeer()));
    if (!peer.getNeighbor().isHeard()) {
      fields.writeVarint(
          INVITATION_COUNT_TAG, discovery.getAdvertiser().getInvitationCount() & 0xFF);
    }
    session.send(Channel.DISCOVERY, message);
  }

  @Override
  public void onMessage(ByteReader message) {
    if (message.readByte() != REPORT_CODE) {
      return;
    }
    if (reportReceived) {
      throw new MalformedDataException("a session carries at most one discovery report");
    }
    reportReceived = true;
    FieldReader fields = new FieldReader(message);
    peer.setServedInvitationCount(
        fields.hasField(INVITATION_COUNT_TAG)
            ? (byte) fields.getBounded(INVITATION_COUNT_TAG, 0xFF)
            : null);
    discovery.mergeReport(peer.getNeighbor().getMember(), fields.getFields(CONTACTS_TAG));
  }
}
