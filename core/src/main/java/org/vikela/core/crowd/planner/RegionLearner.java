package org.vikela.core.crowd.planner;

import org.vikela.core.cache.HomeRegion;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.identity.Membership;

/** Sets the {@link HomeRegion} of a device whose village is one of a crowd's {@link Hosts}. */
public final class RegionLearner {
  /** The hosts are determined again whenever the crowd has grown by this factor. */
  private static final double GROWTH_FACTOR = 1.3;

  /** A smaller crowd is too small a sample, and moves too few titles to define a region. */
  private static final double MIN_CROWD_SIZE = 40;

  /** A label counts after this many rounds without such growth, since early samples mislead. */
  private static final int STABLE_ROUNDS = 45;

  private final Membership membership;
  private final Directory directory;
  private final HomeRegion homeRegion;
  private double nextSize = MIN_CROWD_SIZE;
  private int label = HomeRegion.UNKNOWN_LABEL;
  private int stableRoundCount;

  public RegionLearner(Membership membership, Directory directory, HomeRegion homeRegion) {
    this.membership = membership;
    this.directory = directory;
    this.homeRegion = homeRegion;
  }

  /** All calls in one crowd together take time linear in its size and its rounds. */
  public void updateRegion() {
    if (directory.getAttendeeCount() >= nextSize) {
      nextSize = GROWTH_FACTOR * directory.getAttendeeCount();
      Hosts hosts = new Hosts(directory.getAttendees(), membership.getBaseRoster());
      boolean host = hosts.containsVillage(membership.getSelf().villageIndex());
      label = host ? hosts.getLabel() : HomeRegion.UNKNOWN_LABEL;
      stableRoundCount = 0;
    } else if (++stableRoundCount == STABLE_ROUNDS) {
      homeRegion.recordNews(new HomeRegion.News(label, 0));
    }
  }
}
