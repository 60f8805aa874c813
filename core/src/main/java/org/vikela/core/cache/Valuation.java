package org.vikela.core.cache;

import org.vikela.core.discovery.EnergyUse;

/**
 * Why, and how much, a device wants to download a title.
 *
 * @param use the energy class that both ends charge the transfer to
 * @param priority downloads start in decreasing order of this
 * @param evictionLimit the download may evict copies whose retention value is lower
 */
public record Valuation(EnergyUse use, double priority, double evictionLimit) {}
