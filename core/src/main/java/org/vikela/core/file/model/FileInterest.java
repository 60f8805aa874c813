package org.vikela.core.file.model;

import org.vikela.core.discovery.EnergyUse;

/**
 * A title that a device would download.
 *
 * @param key the first 64 bits of the title's id
 * @param missingBytes the nominal size of the blocks that the device lacks
 * @param use {@code REQUESTED_FILES} if the device's own app is waiting for it
 * @param requesterCount the distinct requesters that the device heard of in the last month
 * @param openDemand whether another device is believed to be waiting for it now
 */
public record FileInterest(
    long key,
    long missingBytes,
    EnergyUse use,
    VillageCopy villageCopy,
    int requesterCount,
    boolean openDemand) {
  /** Whether the device's village has a custodian of the title. */
  public enum VillageCopy {
    PRESENT,
    /** One copy then serves the whole village, so a scheduler counts it once for each village. */
    ABSENT,
    /** The cache policy has no custodians. */
    UNKNOWN
  }
}
