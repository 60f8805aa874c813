package org.vikela.core.identity;

import org.jspecify.annotations.Nullable;

/**
 * What one roster entry states, without its keys, or what all entries at an index state together.
 *
 * @param version the entry's depth in the graph, from 1. It exceeds that of each earlier entry at
 *     its index that the signer had. Laptops that work apart sign entries with equal versions.
 * @param index the device's number in frames and stored rows. It is sparse, and survives
 *     replacement.
 * @param villageIndex the village's number, which is sparse too
 * @param generation how often the handset has been replaced; always 0 for a facility
 * @param facility the members of a shared address, or null for a device
 * @param delegationId the {@link Delegation#id} of the signer, or 0 for the programme's key
 */
public record Member(
    int version,
    int index,
    int villageIndex,
    int generation,
    boolean revoked,
    Enrolment enrolment,
    @Nullable Facility facility,
    long delegationId) {
  /** The limit on roster versions, and so on device and village indexes. */
  public static final int MAX_VERSION = 1 << 22;

  /** The limit on replacements of one device, which keeps an incarnation exact as a JSON number. */
  static final int MAX_GENERATION = 4_095;

  private static final int COMMIT_NUMBER_BITS = 40;

  /** Creates an entry that the programme's key signs. */
  public Member(
      int version,
      int index,
      int villageIndex,
      int generation,
      boolean revoked,
      Enrolment enrolment,
      @Nullable Facility facility) {
    this(version, index, villageIndex, generation, revoked, enrolment, facility, 0);
  }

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

  /** Returns whether a delegated key signed this entry, which release 0.5.0 cannot verify. */
  public boolean isDelegated() {
    return delegationId != 0;
  }

  Member markRevoked() {
    return new Member(
        version, index, villageIndex, generation, true, enrolment, facility, delegationId);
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
