package org.vikela.core.message.buffer;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.message.gossip.Rumor;

/**
 * What changed in the current step that peers in range may need. Storage appends to the queue, and
 * the protocol drains it at the end of the step, so storage never calls the protocol.
 */
public final class ChangeQueue {
  private List<Copy> copies = new ArrayList<>();
  private List<Rumor> rumors = new ArrayList<>();

  /** Records that {@code copy} is new here, gained tokens or became urgent. */
  void addCopy(Copy copy, int sourceIndex) {
    if (copy.markQueued(sourceIndex)) {
      copies.add(copy);
    }
  }

  public void addRumor(Rumor rumor) {
    rumors.add(rumor);
  }

  public boolean isEmpty() {
    return copies.isEmpty() && rumors.isEmpty();
  }

  /** Removes and returns the changed copies that are still held, each stream in send order. */
  public List<Copy> drainCopies() {
    List<Copy> drained = copies;
    copies = new ArrayList<>();
    drained.forEach(Copy::markDrained);
    drained.removeIf(copy -> copy.getTokenCount() == 0);
    drained.sort(SortedCopies::compareCopies);
    return drained;
  }

  /** Removes and returns the new rumors that their targets may lack. */
  public List<Rumor> drainRumors() {
    List<Rumor> drained = rumors;
    rumors = new ArrayList<>();
    drained.removeIf(Rumor::hasArrived);
    return drained;
  }
}
