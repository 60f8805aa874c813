package org.vikela.plan.programme;

/**
 * A fixed device at each of two sites with a link between them, or a relay if the sites are equal.
 *
 * @param narrowband whether the link is by radio between two gateways, and not an uplink
 */
public record Equipment(int site, int otherSite, boolean narrowband) implements Carrier {
  public Equipment {
    int smaller = Math.min(site, otherSite);
    otherSite = Math.max(site, otherSite);
    site = smaller;
    narrowband &= site != otherSite;
  }

  /** Creates an uplink or a relay. */
  public Equipment(int site, int otherSite) {
    this(site, otherSite, false);
  }

  public boolean isLink() {
    return site != otherSite;
  }

  public boolean isUplink() {
    return isLink() && !narrowband;
  }
}
