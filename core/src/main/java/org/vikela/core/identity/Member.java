package org.vikela.core.identity;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the roster's log, without its keys. The latest entry for an index is in force.
 *
 * @param version the entry's position in the log, from 1
 * @param index the device's number in frames and stored rows, from 0; it survives replacement
 * @param villageIndex the village's number, from 0, in order of first enrolment
 * @param generation how often the handset has been replaced; always 0 for a facility
 * @param facility the members of a shared address, or null for a device
 */
public record Member(
    int version,
    int index,
    int villageIndex,
    int generation,
    boolean revoked,
    Enrolment enrolment,
    @Nullable Facility facility) {
  /** The limit on roster versions, and so on device and village indexes. */
  public static final int MAX_VERSION = 1 << 22;

  /** The limit on replacements of one device, which keeps an incarnation exact as a JSON number. */
  static final int MAX_GENERATION = 4_095;

  private static final int COMMIT_NUMBER_BITS = 40;

  /** Creates the entry of a device. */
  public Member(
      int version,
      int index,
      int villageIndex,
      int generation,
      boolean revoked,
      Enrolment enrolment) {
    this(version, index, villageIndex, generation, revoked, enrolment, null);
  }

  public boolean isFacility() {
    return facility != null;
  }

  /** Returns whether this entry revokes or replaces {@code handset}, rather than editing it. */
  public boolean withdrawsHandset(Member handset) {
    return index == handset.index && (revoked || generation > handset.generation);
  }

  /**
   * Returns whether this entry gives the handset of {@code handsetGeneration} the right to publish.
   */
  public boolean grantsPublishing(long handsetGeneration) {
    return enrolment.publisher() && !revoked && generation == handsetGeneration;
  }

  /** Returns whether this is the entry of a device, and not its revocation. */
  public boolean isActiveDevice() {
    return !isFacility() && !revoked;
  }

  boolean isDeviceRevocation() {
    return !isFacility() && revoked;
  }

  /** Returns whether this is the entry of a replacement handset, or an edit of it. */
  boolean isReplacement() {
    return !revoked && generation > 0;
  }

  /** Returns whether this entry proves that a handset was revoked or replaced. */
  boolean isWithdrawal() {
    return isDeviceRevocation() || isReplacement();
  }

  /** Returns the incarnation of this handset until it fences itself. */
  public long getFirstIncarnation() {
    return getFirstIncarnationOf(generation);
  }

  public static long getFirstIncarnationOf(int generation) {
    return ((long) generation << COMMIT_NUMBER_BITS) + 1;
  }

  /** Returns the generation of the handset that had {@code incarnation}. */
  public static long getGenerationOf(long incarnation) {
    return incarnation >>> COMMIT_NUMBER_BITS;
  }
}
