package org.vikela.core.file.model;

import org.vikela.core.discovery.EnergyUse;

/**
 * A title that a device would download.
 *
 * @param key the first 64 bits of the title's id
 * @param missingBytes the nominal size of the blocks that the device lacks
 * @param use {@code REQUESTED_FILES} if the device's own app is waiting for it
 * @param absentFromVillage whether the device knows of no custodian in its village. One copy then
 *     serves the whole village, so a scheduler counts this once for each village.
 * @param requesterCount the distinct requesters that the device heard of in the last month
 * @param openDemand whether another device is believed to be waiting for it now
 */
public record FileInterest(
    long key,
    long missingBytes,
    EnergyUse use,
    boolean absentFromVillage,
    int requesterCount,
    boolean openDemand) {}
