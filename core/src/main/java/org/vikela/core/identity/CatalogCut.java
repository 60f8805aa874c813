package org.vikela.core.identity;

import java.util.Set;

/**
 * Which of one handset's catalog entries apply. The others are stored and relayed, but suspended.
 *
 * @param entryHashes the first 8 bytes of the chain hash after each kept entry. A hash covers its
 *     log's id and all earlier entries, so no other history has it.
 */
public record CatalogCut(State state, Set<Long> entryHashes) {
  /** Whether the handset has lost the right to publish, and whether a cut was signed since. */
  public enum State {
    /** It has not, so every entry applies. */
    NONE,
    /** It was retired or demoted. Every entry applies until the cut is signed. */
    MISSING,
    /** It was revoked. No entry applies until the cut is signed. */
    MISSING_AFTER_REVOCATION,
    /**
     * Release 0.5.0 or an earlier one revoked or replaced it. The stored entries apply, and no
     * others are stored until the cut is signed.
     */
    MISSING_AFTER_UPGRADE,
    /** Devices keep the files of suspended entries, since a later cut may keep those entries. */
    SIGNED,
    /** As {@link #SIGNED}, but devices delete those files. */
    FINAL
  }

  /** Creates a cut that is not signed. */
  public CatalogCut(State state) {
    this(state, Set.of());
  }

  public boolean isSigned() {
    return state == State.SIGNED || state == State.FINAL;
  }

  public boolean isMissing() {
    return state != State.NONE && !isSigned();
  }

  public boolean keepsAllEntries() {
    return !isSigned() && state != State.MISSING_AFTER_REVOCATION;
  }

  public boolean keepsEntry(long entryHash) {
    return keepsAllEntries() || entryHashes.contains(entryHash);
  }
}
