package org.vikela.core.file.model;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;

/**
 * One stored entry of a publisher's log, as a person sees it who chooses a cut.
 *
 * @param publisher the signer's device id
 * @param generation how often that device's handset had been replaced
 * @param hash the value by which a cut names the entry
 * @param label the title's name or the alert's text; empty if this device lacks it
 * @param arrivalAge the time since this device got it; null if an earlier release stored it
 */
public record CatalogChange(
    String publisher,
    int generation,
    long hash,
    Kind kind,
    String label,
    @Nullable FileId fileId,
    @Nullable Age arrivalAge,
    boolean suspended) {
  /** What the entry does. */
  public enum Kind {
    PUBLISH,
    REPLACE,
    WITHDRAW,
    ASSIGN,
    ALERT,
    WITHDRAW_ALERT,
    /** A later release's kind. */
    UNKNOWN
  }
}
