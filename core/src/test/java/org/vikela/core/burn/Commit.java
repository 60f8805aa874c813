package org.vikela.core.burn;

import java.util.BitSet;

/** A node in the tree of one device's commits. Each restore starts a branch. */
final class Commit {
  /** The state of an empty disk. */
  static final Commit ROOT = new Commit(new BitSet(), 0, false);

  /** The generation of the handset that made the commit. */
  final int generation;

  /** Whether it came between a restore with the counter and the next fence. */
  final boolean stale;

  /** The serials of this commit, which is the highest, and of its ancestors. */
  private final BitSet serials;

  private Commit(BitSet serials, int generation, boolean stale) {
    this.serials = serials;
    this.generation = generation;
    this.stale = stale;
  }

  Commit createChild(int serial, int childGeneration, boolean childStale) {
    BitSet childSerials = (BitSet) serials.clone();
    childSerials.set(serial);
    return new Commit(childSerials, childGeneration, childStale);
  }

  /** Returns whether {@code other} is this commit or an ancestor of it. */
  boolean includesCommit(Commit other) {
    return other.serials.isEmpty() || serials.get(other.serials.length() - 1);
  }
}
