package org.vikela.core.message.gossip;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** One kind of rumor: what it means and which peers relay it. */
public interface Topic {
  /** Returns whether {@code peer} lives in the village of {@code target}, or is closer to it. */
  static boolean leadsToVillageOf(@Nullable Member target, Member peer, PeerRoute route) {
    return target != null
        && (target.villageIndex() == peer.villageIndex() || route.isCloserTo(target.index()));
  }

  /** Returns the number that names the topic on the wire. */
  int getCode();

  RumorLog getLog();

  /**
   * Returns whether any peer might relay {@code rumor}. Only more tokens can make it true again.
   */
  boolean isSpreading(Rumor rumor);

  /** Returns whether {@code peer}, which is not the target, should relay {@code rumor}. */
  boolean shouldForward(Rumor rumor, Member peer, PeerRoute route);

  /** Returns whether every village needs {@code rumor}, and not only that of its target. */
  default boolean isForEveryVillage(Rumor rumor) {
    return false;
  }

  /** Verifies {@code rumor}, acts on it and adds it to the log, unless it is known or invalid. */
  void accept(Rumor rumor, int ageSeconds);

  /**
   * Returns whether an offer with the id prefix of {@code known} may be of another needed rumor.
   */
  default boolean mayHaveSuccessor(Rumor known) {
    return false;
  }

  default void dropExpired() {
    getLog().dropExpired();
  }

  /** Writes the age of the fact that {@code rumor} states, if the topic has ages. */
  default void writeAge(Rumor rumor, ByteWriter writer) {}

  default int readAgeSeconds(ByteReader reader) {
    return 0;
  }
}
