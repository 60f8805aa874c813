package org.vikela.plan.search;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Site;

/** A change to every village at once. The search, which counts single changes, cannot price one. */
public enum Rollout {
  HUB(true, false, false, "A hub, so that phones use the signal that they find"),
  RELAYS(false, true, false, "A relay in each village"),
  VISITS(false, false, true, "Urgent senders walk to a present clinic, relay or signal"),
  HUB_VISITS(true, false, true, "A hub, and urgent senders walk to a signal"),
  RELAYS_VISITS(false, true, true, "A relay in each village, and urgent senders walk to it"),
  HUB_RELAYS_VISITS(
      true, true, true, "A hub, a relay in each village with no signal, and urgent senders walk"),
  GATEWAYS(false, false, false, "A radio gateway at each village and facility in range"),
  GATEWAYS_VISITS(false, false, true, "Those gateways, and urgent senders walk to one");

  private final boolean addsHub;
  private final boolean addsRelays;
  private final boolean addsVisits;
  private final String description;

  Rollout(boolean addsHub, boolean addsRelays, boolean addsVisits, String description) {
    this.addsHub = addsHub;
    this.addsRelays = addsRelays;
    this.addsVisits = addsVisits;
    this.description = description;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }

  /** Returns the present network of {@code programme} after this rollout. */
  Network createNetwork(Programme programme) {
    Network network = addsHub ? programme.network().withHub() : programme.network();
    BitSet storingSites = programme.findStoringSites(network);
    for (int site = 0; addsRelays && site < programme.sites().size(); site++) {
      if (!storingSites.get(site) && programme.sites().get(site).workerCount() > 0) {
        network = network.withCarrier(new Equipment(site, site));
      }
    }
    if (this == GATEWAYS || this == GATEWAYS_VISITS) {
      network = addGateways(programme, network);
    }
    return addsVisits
        ? network.withVisits(programme.assumptions().getValue(Assumption.ADVISED_VISIT_SHARE))
        : network;
  }

  /** Links each village to its clinic, and that to its hospital, where the range allows. */
  private static Network addGateways(Programme programme, Network present) {
    Network network = present;
    for (int index = 0; index < programme.sites().size(); index++) {
      Site site = programme.sites().get(index);
      for (Equipment link :
          List.of(
              new Equipment(index, site.clinic(), true),
              new Equipment(site.clinic(), site.hospital(), true))) {
        if (site.workerCount() > 0
            && link.isLink()
            && programme.isFeasible(link)
            && !network.equipment().contains(link)) {
          network = network.withCarrier(link);
        }
      }
    }
    return network;
  }
}
