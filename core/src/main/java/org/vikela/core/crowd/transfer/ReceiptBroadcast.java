package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Broadcasts each recent receipt about once in a crowd: a device sends only those that it has not
 * heard. A receiver keeps a receipt only if its hash matches a copy that it holds.
 */
public final class ReceiptBroadcast {

  private static final int MAX_RECEIPTS = 4_096;
  private static final int RECEIPTS_PER_FRAME = 256;

  private final Relay relay;
  private final List<Rumor> recentReceipts;
  private final IdIndex<Rumor> unheard = new IdIndex<>(Rumor::getId);

  public ReceiptBroadcast(Relay relay) {
    this.relay = relay;
    recentReceipts = relay.receipts().getLog().listRecent(MAX_RECEIPTS);
    recentReceipts.forEach(unheard::add);
  }

  /** Returns the airtime of the longest burst. */
  public static double getMaxSeconds(RadioProfile radio) {
    return (double) MAX_RECEIPTS
        * ReceiptHash.RECEIPT_BYTES
        / radio.channel().broadcastBytesPerSecond();
  }

  public int getUnheardCount() {
    return unheard.size();
  }

  List<Frame> drainReceipts(Assignment assignment) {
    List<Frame> frames = new ArrayList<>();
    recentReceipts.removeIf(receipt -> unheard.find(receipt.getId()) == null);
    Iterator<Rumor> receipts = recentReceipts.iterator();
    while (receipts.hasNext()) {
      ByteWriter frame = FrameType.RECEIPTS.createFrame(assignment);
      for (int count = 0; count < RECEIPTS_PER_FRAME && receipts.hasNext(); count++) {
        Rumor receipt = receipts.next();
        unheard.remove(receipt.getId());
        frame.writeRaw(receipt.getContent());
      }
      frames.add(new Frame(frame.toByteArray(), 0, 0));
    }

    return frames;
  }

  void acceptReceipts(ByteReader body) {
    for (int count = 0; count < RECEIPTS_PER_FRAME && body.hasRemaining(); count++) {
      int prefix = body.readInt();
      ByteReader secret = body.readSlice(ReceiptHash.SECRET_BYTES);
      Rumor known = unheard.findByPrefix(prefix);
      if (known != null) {
        unheard.remove(known.getId());
      }
      Copy copy = relay.buffer().findCopyByPrefix(prefix);
      if (copy != null) {
        acceptReceipt(
            copy, ReceiptHash.createReceipt(prefix, secret.readRaw(ReceiptHash.SECRET_BYTES)));
      }
    }
  }

  private void acceptReceipt(Copy copy, byte[] content) {
    Rumor receipt = new Rumor(content, copy.getSender(), copy.isUrgent());
    if (receipt.getHash().equals(copy.getHash())) {
      relay.receipts().accept(receipt);
    }
  }
}
