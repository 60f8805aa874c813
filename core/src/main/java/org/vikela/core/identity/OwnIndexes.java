package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;

/**
 * A handset's index, and those from which a laptop has moved it because another id had them too.
 * Its stored notes keep the index that they were sealed with.
 */
public record OwnIndexes(int current, List<Integer> former) {
  /** Follows the moves of the handset with {@code keys}, which was enrolled as {@code enrolled}. */
  static OwnIndexes find(Roster roster, Member enrolled, PublicKeys keys) {
    List<Integer> former = new ArrayList<>();
    int current = enrolled.index();
    for (RosterEntry move = roster.findMove(current, keys);
        move != null && !former.contains(current);
        move = roster.findMove(current, keys)) {
      former.add(current);
      current = move.getMember().index();
    }
    return new OwnIndexes(current, List.copyOf(former));
  }

  public boolean contains(int index) {
    return index == current || (!former.isEmpty() && former.contains(index));
  }
}
