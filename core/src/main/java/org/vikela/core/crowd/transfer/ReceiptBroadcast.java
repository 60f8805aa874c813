package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 * Broadcasts each receipt about once in a crowd: a device sends only those that it has not heard. A
 * receiver keeps a receipt only if its hash matches a copy that it holds.
 */
public final class ReceiptBroadcast {
  /** The id prefix saves receivers a hash for each receipt that does not concern them. */
  private static final int ENTRY_BYTES = Integer.BYTES + ReceiptHash.RECEIPT_BYTES;

  private static final int MAX_RECEIPTS = 4_096;
  private static final int RECEIPTS_PER_FRAME = 256;

  private final Relay relay;
  private final Map<Integer, Rumor> unheardByPrefix = new LinkedHashMap<>();

  public ReceiptBroadcast(Relay relay) {
    this.relay = relay;
    List<Rumor> receipts = relay.receipts().getLog().getRumors();
    for (Rumor receipt :
        receipts.subList(Math.max(0, receipts.size() - MAX_RECEIPTS), receipts.size())) {
      unheardByPrefix.put(IdIndex.getPrefix(receipt.getId()), receipt);
    }
  }

  /** Returns the airtime of the longest burst. */
  public static double getMaxSeconds(RadioProfile radio) {
    return (double) MAX_RECEIPTS * ENTRY_BYTES / radio.channel().broadcastBytesPerSecond();
  }

  public int getUnheardCount() {
    return unheardByPrefix.size();
  }

  List<Frame> drainReceipts(Assignment assignment) {
    List<Frame> frames = new ArrayList<>();
    Iterator<Rumor> receipts = unheardByPrefix.values().iterator();
    while (receipts.hasNext()) {
      ByteWriter frame = FrameType.RECEIPTS.createFrame(assignment);
      for (int count = 0; count < RECEIPTS_PER_FRAME && receipts.hasNext(); count++) {
        Rumor receipt = receipts.next();
        frame.writeInt(IdIndex.getPrefix(receipt.getId())).writeRaw(receipt.getContent());
      }
      frames.add(new Frame(frame.toByteArray(), 0, 0));
    }
    unheardByPrefix.clear();
    return frames;
  }

  void acceptReceipts(ByteReader body) {
    for (int count = 0; count < RECEIPTS_PER_FRAME && body.hasRemaining(); count++) {
      int prefix = body.readInt();
      byte[] content = body.readRaw(ReceiptHash.RECEIPT_BYTES);
      unheardByPrefix.remove(prefix);
      Copy copy = relay.buffer().findCopyByPrefix(prefix);
      if (copy != null && ReceiptHash.compute(content).equals(copy.getHash())) {
        relay.receipts().accept(new Rumor(content, copy.getSender(), copy.isUrgent()));
      }
    }
  }
}
