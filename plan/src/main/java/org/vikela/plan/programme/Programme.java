package org.vikela.plan.programme;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The contents of a programme's spreadsheets.
 *
 * @param network the present carriers; a courier's id is its index
 */
public record Programme(
    String name,
    List<Site> sites,
    Distances distances,
    List<Event> events,
    Network network,
    Assumptions assumptions) {
  public String getSiteName(int site) {
    return sites.get(site).name();
  }

  public int countWorkers() {
    return sites.stream().mapToInt(Site::workerCount).sum();
  }

  /** Returns the sites that are the clinic or hospital of a site with workers. */
  public BitSet findFacilities() {
    BitSet facilities = new BitSet();
    for (Site site : sites) {
      if (site.workerCount() > 0) {
        facilities.set(site.clinic());
        facilities.set(site.hospital());
      }
    }
    return facilities;
  }

  /** Returns whether both ends of {@code equipment} have the signal or range that it needs. */
  public boolean isFeasible(Equipment equipment) {
    if (equipment.narrowband()) {
      double rangeKm = assumptions.getValue(Assumption.GATEWAY_RANGE_KM);
      return rangeKm > 0 && measureAirKm(equipment.site(), equipment.otherSite()) <= rangeKm;
    }
    return !equipment.isUplink()
        || assumptions.getInteger(Assumption.UPLINK_ANYWHERE) == 1
        || (hasSignal(equipment.site()) && hasSignal(equipment.otherSite()));
  }

  /** Returns the straight line between two sites, or the road if one has no coordinates. */
  public double measureAirKm(int site, int otherSite) {
    return sites
        .get(site)
        .coordinates()
        .flatMap(start -> sites.get(otherSite).coordinates().map(start::measureKm))
        .orElse(distances.getKm(site, otherSite));
  }

  private boolean hasSignal(int site) {
    return sites.get(site).signal().orElseGet(() -> findFacilities().get(site));
  }

  /** Returns the sites at whose centres every device reaches the hubs of {@code carriers}. */
  public BitSet findOnlineSites(Network carriers) {
    BitSet onlineSites = new BitSet();
    if (carriers.hubCount() > 0) {
      BitSet facilities = findFacilities();
      IntStream.range(0, sites.size())
          .filter(site -> sites.get(site).signal().orElse(facilities.get(site)))
          .forEach(onlineSites::set);
    }
    return onlineSites;
  }

  /** Returns the sites at whose centres a note can be left, with a fixed device or a hub. */
  public BitSet findStoringSites(Network carriers) {
    BitSet storingSites = findFixedDeviceSites(carriers);
    storingSites.or(findOnlineSites(carriers));
    return storingSites;
  }

  /** Returns the facilities and the sites with equipment of {@code carriers}. */
  public BitSet findFixedDeviceSites(Network carriers) {
    BitSet deviceSites = findFacilities();
    for (Equipment equipment : carriers.equipment()) {
      deviceSites.set(equipment.site());
      deviceSites.set(equipment.otherSite());
    }
    return deviceSites;
  }
}
