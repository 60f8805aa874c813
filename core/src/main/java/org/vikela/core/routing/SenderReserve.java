package org.vikela.core.routing;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;

/**
 * Hides some tokens of a routine note from every router while they are at the note's sender. They
 * are released when the note becomes urgent, so that they leave together with the urgent successor
 * that waits for it, or gradually at the end of its lifetime. The tokens for manual handovers stay
 * hidden in any note.
 */
final class SenderReserve {
  /** Releasing earlier or all at once mostly spreads notes that have arrived already. */
  private static final double RELEASE_LIFETIME_SHARE = 0.3;

  private final DeviceClock clock;
  private final int selfIndex;
  private final int reservedCount;
  private final int manualCount;

  SenderReserve(Kernel kernel, int selfIndex) {
    this.selfIndex = selfIndex;
    clock = kernel.getClock();
    manualCount = kernel.getSettings().getManualTokenCount();
    int spendCount = (int) kernel.getPolicies().getValue(Routing.ROUTINE_SPEND);
    reservedCount = Math.max(0, kernel.getSettings().routineCopyLimit() - spendCount);
  }

  /** Returns {@code route} restricted to the tokens that are outside the reserve. */
  PeerRoute restrictRoute(PeerRoute route, int peerIndex) {
    return new PeerRoute() {
      @Override
      public boolean shouldOffer(RoutedNote note) {
        return route.shouldOffer(hideReserve(note));
      }

      @Override
      public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
        return route.chooseTokenCount(
            hideReserve(note), countSpendable(note, peerIndex, peerTokenCount));
      }

      @Override
      public double estimateGain(RoutedNote note) {
        return route.estimateGain(hideReserve(note));
      }

      @Override
      public boolean isCloserTo(int destination) {
        return route.isCloserTo(destination);
      }
    };
  }

  private RoutedNote hideReserve(RoutedNote note) {
    int spendableCount = countSpendable(note, selfIndex, note.getTokenCount());
    return spendableCount == note.getTokenCount() ? note : new SpendableNote(note, spendableCount);
  }

  private int countSpendable(RoutedNote note, int holderIndex, int tokenCount) {
    if (holderIndex != note.getSender() || tokenCount == 0) {
      return tokenCount;
    } else if (note.isUrgent()) {
      return Math.max(1, tokenCount - manualCount);
    }
    double remainingShare =
        (double) (note.getExpiryMicros() - clock.getAgeMicros())
            / (double) Math.max(1, note.getExpiryMicros() - note.getPriorityStartMicros());
    double heldShare = Math.max(0, Math.min(1, remainingShare / RELEASE_LIFETIME_SHARE));
    return Math.max(
        1, tokenCount - Math.max(manualCount, (int) Math.round(reservedCount * heldShare)));
  }

  private record SpendableNote(RoutedNote note, int spendableCount) implements RoutedNote {
    @Override
    public int getSender() {
      return note.getSender();
    }

    @Override
    public int getDestination() {
      return note.getDestination();
    }

    @Override
    public boolean isUrgent() {
      return note.isUrgent();
    }

    @Override
    public long getPriorityStartMicros() {
      return note.getPriorityStartMicros();
    }

    @Override
    public long getExpiryMicros() {
      return note.getExpiryMicros();
    }

    @Override
    public int getTokenCount() {
      return spendableCount;
    }
  }
}
