package org.vikela.core.session;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a device keeps about the handsets it has met: the pair key, so that a repeat meeting needs
 * no public-key operation. The table is direct-mapped, which bounds it; a displaced record costs
 * one key agreement.
 */
final class PeerRecords {
  private static final Table TABLE = new Table(3, "peer");
  private static final int SLOT_COUNT = 1_024;

  record PeerRecord(byte[] pairKey) {}

  private final Transaction transaction;
  private final Membership membership;

  PeerRecords(Transaction transaction, Membership membership) {
    this.transaction = transaction;
    this.membership = membership;
  }

  PeerRecord load(Member peer) {
    byte[] row = transaction.get(TABLE, encodeKey(peer));
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      if (reader.readVarint() == peer.version()
          && reader.readVarint() == membership.getSelf().version()) {
        return new PeerRecord(reader.readBytes());
      }
    }
    return new PeerRecord(membership.getPrivateKeys().derivePairKey(membership.getKeys(peer)));
  }

  void save(Member peer, PeerRecord record) {
    ByteWriter row =
        new ByteWriter().writeVarint(peer.version()).writeVarint(membership.getSelf().version());
    row.writeBytes(record.pairKey());
    transaction.writeDeferred(TABLE, encodeKey(peer), row.toByteArray());
  }

  private static byte[] encodeKey(Member peer) {
    return new ByteWriter(Short.BYTES)
        .writeFixed(peer.index() % SLOT_COUNT, Short.BYTES)
        .toByteArray();
  }
}
