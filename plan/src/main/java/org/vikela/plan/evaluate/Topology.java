package org.vikela.plan.evaluate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.vikela.plan.mobility.Movements;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;

/**
 * Who is in range of whom, for one network in one sample of movements.
 *
 * @param presences by slot, consecutive pairs of site and device
 * @param hubs by site, one representative of the sites that links or a hub join it to
 * @param retentionMasks by site, all ones if it has a fixed device or reaches a hub, else zero
 */
record Topology(
    Movements movements,
    int[][] presences,
    int[] hubs,
    long[] retentionMasks,
    int deviceCount,
    double visitShare) {
  static Topology of(Programme programme, Network network, Movements movements) {
    int[] hubs = IntStream.range(0, programme.sites().size()).toArray();
    BitSet onlineSites = programme.findOnlineSites(network);
    onlineSites.stream().forEach(site -> hubs[site] = onlineSites.nextSetBit(0));
    for (Equipment equipment : network.equipment()) {
      int kept = hubs[equipment.site()];
      int merged = hubs[equipment.otherSite()];
      Arrays.setAll(hubs, site -> hubs[site] == merged ? kept : hubs[site]);
    }
    long[] retentionMasks = new long[hubs.length];
    programme.findStoringSites(network).stream().forEach(site -> retentionMasks[site] = -1L);
    return new Topology(
        movements,
        movements.listPresences(network.couriers()),
        hubs,
        retentionMasks,
        programme.countWorkers() + network.couriers().size(),
        network.visitShare());
  }
}
