package org.vikela.core.file.model;

import org.vikela.core.cache.ImportValue;
import org.vikela.core.discovery.EnergyUse;

/**
 * A title that a device would download.
 *
 * @param key the first 64 bits of the title's id
 * @param missingBytes the nominal size of the blocks that the device lacks
 * @param use {@code REQUESTED_FILES} if the device's own app is waiting for it
 */
public record FileInterest(long key, long missingBytes, EnergyUse use, ImportValue value) {}
