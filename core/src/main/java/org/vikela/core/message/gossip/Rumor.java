package org.vikela.core.message.gossip;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A fact on its way to a target device. Its id is made like that of a receipt. Tokens limit how
 * many devices push it at once; they bound traffic only, so they are not durable.
 *
 * <p>The content starts with the id prefix. A device offers a rumor to its target for longer than
 * to other peers.
 */
public final class Rumor {
  public static final int NO_PEER = -1;
  public static final int MAX_TOKENS = Byte.MAX_VALUE;

  /** Ends a rumor's travel whatever the router says. */
  private static final int MAX_HOPS = 15;

  private static final int MAX_CONTENT_BYTES = 127;
  private static final int URGENT_FLAG = 1;
  private static final int ARRIVED_FLAG = 2;
  private static final int HOP_SHIFT = 2;
  private static final int MAX_FLAGS = ((MAX_HOPS + 1) << HOP_SHIFT) - 1;

  /** In the store only: a holder follows. */
  private static final int HOLDER_FLAG = MAX_FLAGS + 1;

  /** In the store only: the details of the holding follow its holder. */
  private static final int DETAILS_FLAG = 2 * HOLDER_FLAG;

  private final long id;
  private final long hashSuffix;
  private final byte[] content;
  private final int target;
  private byte flags;
  private byte tokenCount;
  private int informedPeer = NO_PEER;
  private @Nullable Holding holding;

  /** When this device learned the rumor, in minutes on its age clock. */
  int learnedMinutes;

  /** The low 32 bits of the rumor's number in its log. */
  int serial;

  /** Whether the rumor is the last one of its stored row. */
  boolean lastInRow;

  /** Starts a rumor, with no token, on this device. */
  public Rumor(byte[] content, int target, boolean urgent) {
    this(content, target, urgent ? URGENT_FLAG : 0, 0);
  }

  private Rumor(byte[] content, int target, int flags, int tokenCount) {
    ReceiptHash hash = ReceiptHash.compute(content);
    id = hash.messageId();
    hashSuffix = hash.suffix();
    this.content = content;
    this.target = target;
    this.flags = (byte) flags;
    this.tokenCount = (byte) tokenCount;
  }

  public static Rumor read(ByteReader reader) {
    return read(reader, MAX_FLAGS);
  }

  static Rumor readFromStore(ByteReader reader) {
    Rumor rumor = read(reader, MAX_FLAGS | HOLDER_FLAG | DETAILS_FLAG);
    if ((rumor.flags & HOLDER_FLAG) != 0) {
      Holding holding = new Holding(Holder.readDisk(reader));
      rumor.holding = (rumor.flags & DETAILS_FLAG) == 0 ? holding : holding.readDetails(reader);
      rumor.flags = (byte) (rumor.flags & MAX_FLAGS);
    }
    return rumor;
  }

  private static Rumor read(ByteReader reader, int maxFlags) {
    return new Rumor(
        reader.readRaw(reader.readBounded(MAX_CONTENT_BYTES)),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(maxFlags),
        reader.readBounded(MAX_TOKENS));
  }

  /** Writes the rumor as the next device holds it. */
  public void writeForPeer(ByteWriter writer, int peerTokenCount) {
    write(writer, hasHopsLeft() ? 1 << HOP_SHIFT : 0, peerTokenCount);
  }

  void writeForStore(ByteWriter writer) {
    if (holding == null) {
      write(writer, 0, tokenCount);
    } else if (holding.hasDetails()) {
      write(writer, HOLDER_FLAG | DETAILS_FLAG, tokenCount);
      holding.writeDetails(holding.holder().writeDisk(writer));
    } else {
      write(writer, HOLDER_FLAG, tokenCount);
      holding.holder().writeDisk(writer);
    }
  }

  public long getId() {
    return id;
  }

  public ReceiptHash getHash() {
    return new ReceiptHash(id, hashSuffix);
  }

  public byte[] getContent() {
    return content;
  }

  /** Returns the roster index of the device that needs the rumor. */
  public int getTarget() {
    return target;
  }

  /** Returns what this receipt says about the disks that have its note, if that is known. */
  public @Nullable Holding getHolding() {
    return holding;
  }

  public Rumor setHolding(@Nullable Holding holding) {
    this.holding = holding;
    return this;
  }

  /** Returns the same fact with no token, hop or arrival. */
  public Rumor createRenewed() {
    return new Rumor(content, target, isUrgent()).setHolding(holding);
  }

  public boolean isUrgent() {
    return (flags & URGENT_FLAG) != 0;
  }

  /** Returns whether the target is known to have the rumor. */
  public boolean hasArrived() {
    return (flags & ARRIVED_FLAG) != 0;
  }

  public void markArrived() {
    flags = (byte) (flags | ARRIVED_FLAG);
    tokenCount = 0;
  }

  /** Records that {@code peerIndex} has the rumor; only the latest such peer is kept. */
  public void markKnownBy(int peerIndex) {
    informedPeer = peerIndex;
    if (peerIndex == target) {
      markArrived();
    }
  }

  /** Returns the tokens that a closer peer gets: half, rounded up, so that the last one moves. */
  public int getPeerTokenCount() {
    return (tokenCount + 1) / 2;
  }

  /** Adds {@code delta} tokens, unless the rumor has arrived. */
  public void addTokens(int delta) {
    tokenCount = (byte) (hasArrived() ? 0 : Math.min(MAX_TOKENS, tokenCount + delta));
  }

  /** Returns the latest peer known to have the rumor, or {@link #NO_PEER}. */
  public int getInformedPeer() {
    return informedPeer;
  }

  public boolean isKnownBy(int peerIndex) {
    return informedPeer == peerIndex;
  }

  boolean hasHopsLeft() {
    return flags >> HOP_SHIFT < MAX_HOPS;
  }

  private void write(ByteWriter writer, int addedFlags, int writtenTokenCount) {
    writer.writeBytes(content).writeVarint(target);
    writer.writeVarint(flags + addedFlags).writeByte(writtenTokenCount);
  }
}
