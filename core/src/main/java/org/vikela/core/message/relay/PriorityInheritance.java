package org.vikela.core.message.relay;

import java.util.Collections;
import java.util.List;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.StreamId;

/** An urgent note is shown only after its predecessors, so it makes the copies of those urgent. */
public final class PriorityInheritance {
  /** Ages lose a little at each hop; a start that is later by less than this is the same start. */
  private static final long START_TOLERANCE_MICROS = 10 * Micros.MINUTE;

  private final CopyBuffer buffer;
  private final boolean enabled;
  private final RelayListener listener;

  PriorityInheritance(CopyBuffer buffer, boolean enabled, RelayListener listener) {
    this.buffer = buffer;
    this.enabled = enabled;
    this.listener = listener;
  }

  /**
   * Makes the copies of {@code stream} up to {@code lastSequence} urgent as of {@code startMicros}.
   * Urgency never increases along a stream, so the cost is that of the copies that change.
   */
  public void promote(StreamId stream, long lastSequence, long startMicros, int sourceIndex) {
    List<Copy> copies = enabled ? buffer.getCopies(stream) : Collections.emptyList();
    int endIndex = findSuccessorIndex(copies, lastSequence);
    int startIndex = endIndex;
    while (startIndex > 0 && needsPromotion(copies.get(startIndex - 1), startMicros)) {
      startIndex--;
    }
    for (Copy copy : copies.subList(startIndex, endIndex)) {
      buffer.markUrgent(copy, startMicros);
      listener.onCopyAvailable(copy, sourceIndex);
    }
  }

  /** Passes urgency from a successor to a new {@code copy}, and from it to its predecessors. */
  void onCopyAdded(Copy copy, int sourceIndex) {
    List<Copy> copies = buffer.getCopies(copy.getStream());
    int successorIndex = findSuccessorIndex(copies, copy.getSequence());
    if (successorIndex < copies.size() && copies.get(successorIndex).isUrgent()) {
      long startMicros = copies.get(successorIndex).getPriorityStartMicros();
      promote(copy.getStream(), copy.getSequence(), startMicros, sourceIndex);
    } else if (copy.isUrgent()) {
      promote(copy.getStream(), copy.getSequence() - 1, copy.getPriorityStartMicros(), sourceIndex);
    }
  }

  private static boolean needsPromotion(Copy copy, long startMicros) {
    return !copy.isUrgent() || startMicros - copy.getPriorityStartMicros() > START_TOLERANCE_MICROS;
  }

  /** Returns the index of the first copy with a sequence above {@code sequence}. */
  private static int findSuccessorIndex(List<Copy> copies, long sequence) {
    int low = 0;
    int high = copies.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (copies.get(middle).getSequence() <= sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
