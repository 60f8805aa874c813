package org.vikela.core.message.gossip;

import org.vikela.core.identity.Member;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A fact on its way to a target device. Its id is the start of the SHA-256 of its content. */
public final class Rumor {
  /** The source of a rumor that this device started. */
  public static final int NO_PEER = -1;

  /** Ends a rumor's travel whatever the router says. */
  private static final int MAX_HOPS = 15;

  private static final int MAX_CONTENT_BYTES = 127;
  private static final int URGENT_FLAG = 1;
  private static final int ARRIVED_FLAG = 2;
  private static final int HOP_SHIFT = 2;

  private final long id;
  private final byte[] content;
  private final int target;
  private byte flags;
  private byte forwardCount;
  private int informedPeer = NO_PEER;

  /** When this device learned the rumor, in minutes on its age clock. */
  int learnedMinutes;

  /** Whether the rumor is the last one of its stored row. */
  boolean lastInRow;

  /** Starts a rumor on this device. */
  public Rumor(byte[] content, int target, boolean urgent) {
    this(content, target, urgent ? URGENT_FLAG : 0);
  }

  private Rumor(byte[] content, int target, int flags) {
    id = ReceiptHash.compute(content).messageId();
    this.content = content;
    this.target = target;
    this.flags = (byte) flags;
  }

  public static Rumor read(ByteReader reader) {
    return new Rumor(
        reader.readRaw(reader.readBounded(MAX_CONTENT_BYTES)),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(((MAX_HOPS + 1) << HOP_SHIFT) - 1));
  }

  /** Writes the rumor as the next device holds it. */
  public void writeForPeer(ByteWriter writer) {
    write(writer, hasHopsLeft() ? 1 : 0);
  }

  void write(ByteWriter writer, int addedHops) {
    writer.writeBytes(content).writeVarint(target).writeByte(flags + (addedHops << HOP_SHIFT));
  }

  public long getId() {
    return id;
  }

  public byte[] getContent() {
    return content;
  }

  /** Returns the roster index of the device that needs the rumor. */
  public int getTarget() {
    return target;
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
  }

  /** Records that {@code peerIndex} has the rumor; only the latest such peer is kept. */
  public void markKnownBy(int peerIndex) {
    informedPeer = peerIndex;
    if (peerIndex == target) {
      markArrived();
    }
  }

  /** Returns how many peers have answered an offer of the rumor since start-up. */
  public int getForwardCount() {
    return forwardCount;
  }

  public void countForward() {
    forwardCount = (byte) Math.min(Byte.MAX_VALUE, forwardCount + 1);
  }

  boolean isKnownBy(int peerIndex) {
    return informedPeer == peerIndex;
  }

  boolean hasHopsLeft() {
    return flags >> HOP_SHIFT < MAX_HOPS;
  }
}
