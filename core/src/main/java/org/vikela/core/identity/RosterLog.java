package org.vikela.core.identity;

import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of entries, in the order in which one holder stored them. A position, from 0, means nothing
 * to another holder. The source has verified or made the signatures, and a delegation precedes the
 * entries that its key has signed.
 */
public interface RosterLog {
  /** Returns keys that must stay inside the programme: the first group key derives from them. */
  PublicKeys getProgramKeys();

  /** Returns the latest group key, or null if the first one was never replaced. */
  @Nullable GroupKey findGroupKey();

  int getEntryCount();

  RosterEntry readEntry(int position);

  default Member readMember(int position) {
    return readEntry(position).getMember();
  }

  default PublicKeys readKeys(int position) {
    return readEntry(position).getKeys();
  }

  /** Passes the member and {@link RosterEntry#getId}, or a substitute that all holders use. */
  default void visitEntry(int position, ObjLongConsumer<Member> visitor) {
    RosterEntry entry = readEntry(position);
    visitor.accept(entry.getMember(), entry.getId());
  }

  /** Returns false if a delegated key vouches for the log, so that each entry must be verified. */
  default boolean isVerifiedByProgram() {
    return true;
  }
}
