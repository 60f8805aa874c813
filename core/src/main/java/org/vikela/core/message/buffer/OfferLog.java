package org.vikela.core.message.buffer;

import java.util.HashMap;
import java.util.Map;

/**
 * The partners of one stay in a crowd, and which copies each has been offered. Changes of copies
 * are numbered, and a complete session covers those before its start. Soft state.
 */
public final class OfferLog {
  /** The serial of a peer that has been offered nothing; an unchanged copy has serial 0. */
  public static final int NEVER_OFFERED = -1;

  private static final int MAX_PEERS = 4_096;

  private final Map<Integer, Integer> offeredSerialsByPeer = new HashMap<>();
  private int lastSerial;

  /** Records that {@code copy} is new here, has more tokens or became urgent. */
  public void recordChange(Copy copy) {
    copy.markChanged(++lastSerial);
  }

  /** Makes sessions with {@code peerIndex} offer notes to relay, too. */
  public void addPartner(int peerIndex) {
    recordOffer(peerIndex, getOfferedSerial(peerIndex));
  }

  public boolean isPartner(int peerIndex) {
    return offeredSerialsByPeer.containsKey(peerIndex);
  }

  public int getLastSerial() {
    return lastSerial;
  }

  /** Records that {@code peerIndex} has been offered the changes up to {@code serial}. */
  public void recordOffer(int peerIndex, int serial) {
    if (offeredSerialsByPeer.size() >= MAX_PEERS) {
      clear();
    }
    offeredSerialsByPeer.put(peerIndex, serial);
  }

  /** Returns the argument for {@link Copy#isNewTo}. */
  public int getOfferedSerial(int peerIndex) {
    return offeredSerialsByPeer.getOrDefault(peerIndex, NEVER_OFFERED);
  }

  public void clear() {
    offeredSerialsByPeer.clear();
  }
}
