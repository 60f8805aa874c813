package org.vikela.core.message.cursor;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A destination's signed list of the last note that it has shown from each sender of one village.
 * Its inbox is ordered, so it needs no earlier note with the same key. That note may have been a
 * gap, so a report never proves a delivery.
 *
 * <p>The content is the destination, the village, the version and the sender count, then each
 * sender's distance from the previous one and its note's 4-byte id prefix. Its length precedes it,
 * and an Ed25519 signature follows. A report covers a copy with the same destination, sender and
 * key tag, and a sequence that is not higher.
 */
public final class CursorReport {
  /** The limit on the senders in a report. */
  static final int MAX_SENDERS = 256;

  private static final String PURPOSE = "vikela cursors";

  private final byte[] content;
  private final byte[] signature;
  private final int destination;
  private final int village;
  private final long version;
  private final int[] senders;
  private final int[] idPrefixes;

  private CursorReport(byte[] content, byte[] signature) {
    this.content = content;
    this.signature = signature;
    ByteReader reader = new ByteReader(content);
    destination = reader.readBounded(Member.MAX_VERSION);
    village = reader.readBounded(Member.MAX_VERSION);
    version = reader.readVarint();
    senders = new int[reader.readBounded(MAX_SENDERS)];
    idPrefixes = new int[senders.length];
    int sender = 0;
    for (int index = 0; index < senders.length; index++) {
      sender += reader.readBounded(Member.MAX_VERSION);
      senders[index] = sender;
      idPrefixes[index] = reader.readInt();
    }
    if (reader.hasRemaining()) {
      throw new MalformedDataException(
          "a cursor report has " + reader.getRemainingBytes() + " bytes after its last sender");
    }
  }

  /** Signs a report of this device. One with a higher {@code version} replaces it. */
  public static CursorReport sign(
      Membership membership, int village, long version, Map<Integer, Integer> idPrefixesBySender) {
    ByteWriter writer = new ByteWriter().writeVarint(membership.getSelf().index());
    writer.writeVarint(village).writeVarint(version).writeVarint(idPrefixesBySender.size());
    int previousSender = 0;
    for (Map.Entry<Integer, Integer> entry : new TreeMap<>(idPrefixesBySender).entrySet()) {
      writer.writeVarint((long) entry.getKey() - previousSender).writeInt(entry.getValue());
      previousSender = entry.getKey();
    }
    byte[] content = writer.toByteArray();
    return new CursorReport(content, membership.getPrivateKeys().sign(PURPOSE, content));
  }

  /** Decodes a report without verifying its signature. */
  public static CursorReport read(ByteReader reader) {
    return new CursorReport(reader.readBytes(), reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeBytes(content).writeRaw(signature);
  }

  int getDestination() {
    return destination;
  }

  /** Returns a key that is equal for the reports that replace each other. */
  long getSubject() {
    return ((long) destination << Integer.SIZE) | village;
  }

  long getVersion() {
    return version;
  }

  int[] getIdPrefixes() {
    return idPrefixes;
  }

  boolean isSignedBy(PublicKeys keys) {
    return keys.verify(PURPOSE, content, signature);
  }

  boolean coversCopy(Copy copy) {
    int index = Arrays.binarySearch(senders, copy.getSender());
    return index >= 0
        && copy.getDestination() == destination
        && IdPrefix.isAtOrBefore(IdIndex.getPrefix(copy.getMessageId()), idPrefixes[index]);
  }
}
