package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;

/**
 * Remembers which copies each recent peer needed no body for, so that a session continues where a
 * cut one ended. Each of the last 64 peers with many offers has one bit in every {@link Copy}. Soft
 * state that only orders offers: a wrong bit delays an offer, and omits none.
 */
final class AnswerCache {
  /**
   * This many offers fit in any contact. A peer gets its bit when one session has more, or when
   * their bodies exceed a sender's allowance.
   */
  static final int MIN_OFFER_COUNT = 256;

  private final CopyBuffer buffer;

  /** In order of last use. */
  private final Map<PeerKey, Slot> slots = new LinkedHashMap<>(Long.SIZE, 1, true);

  /** A peer that has lost its disk has another incarnation. */
  private record PeerKey(int index, long incarnation) {}

  private static final class Slot {
    /** The peer's bit, or 0 once another peer has taken it. */
    long mask;

    Slot(long mask) {
      this.mask = mask;
    }
  }

  AnswerCache(CopyBuffer buffer) {
    this.buffer = buffer;
  }

  PeerView openView(int peerIndex, long incarnation) {
    return new PeerView(new PeerKey(peerIndex, incarnation));
  }

  /** Takes time linear in the buffer if it reuses the bit of the least recent peer. */
  private Slot allocateSlot(PeerKey key) {
    long mask = 1L << slots.size();
    if (slots.size() == Long.SIZE) {
      Slot eldest = slots.values().iterator().next();
      slots.values().remove(eldest);
      mask = eldest.mask;
      buffer
          .listCopies(copy -> copy.hasPeerBit(eldest.mask))
          .forEach(copy -> copy.setPeerBit(eldest.mask, false));
      eldest.mask = 0;
    }
    Slot slot = new Slot(mask);
    slots.put(key, slot);
    return slot;
  }

  /** What is known about the peer of one session. */
  final class PeerView {
    private final PeerKey key;
    private @Nullable Slot slot;
    private long offerCount;
    private long offeredBytes;

    private PeerView(PeerKey key) {
      this.key = key;
      slot = slots.get(key);
    }

    void countOffers(List<Copy> copies) {
      offerCount += copies.size();
      offeredBytes += copies.stream().mapToLong(Copy::getSizeBytes).sum();
      if (slot == null
          && (offerCount > MIN_OFFER_COUNT || offeredBytes > FairQueue.ALLOWANCE_BYTES)) {
        slot = allocateSlot(key);
      }
    }

    boolean isHeld(Copy copy) {
      return slot != null && copy.hasPeerBit(slot.mask);
    }

    void setHeld(Copy copy, boolean held) {
      if (slot != null) {
        copy.setPeerBit(slot.mask, held);
      }
    }
  }
}
