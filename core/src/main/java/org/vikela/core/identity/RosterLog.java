package org.vikela.core.identity;

import org.jspecify.annotations.Nullable;

/** A programme's entries by version, from 1. The source has verified or made their signatures. */
public interface RosterLog {
  /** Returns keys that must stay inside the programme: the first group key derives from them. */
  PublicKeys getProgramKeys();

  /** Returns the latest group key, or null if the first one was never replaced. */
  @Nullable GroupKey findGroupKey();

  /** Returns the highest version up to which the log has every entry. */
  int getVersion();

  RosterEntry getEntry(int version);

  default Member getMember(int version) {
    return getEntry(version).getMember();
  }

  default PublicKeys getKeys(int version) {
    return getEntry(version).getKeys();
  }
}
