package org.vikela.core.testing;

import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.WriteBatch;

/** A real store that a {@link FaultyStore} reads and commits to in place of its own rows. */
public interface TestFlash extends Store {
  /** Erases the store and writes {@code rows}. */
  void replaceRows(MemoryStore rows);

  /** Loses power between commits, and checks that the store then holds {@code committed}. */
  void losePower(MemoryStore committed);

  /** Loses power while committing {@code batch}, and returns whether the batch survived. */
  boolean losePowerDuringCommit(MemoryStore committed, WriteBatch batch);
}
