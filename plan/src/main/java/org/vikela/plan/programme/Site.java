package org.vikela.plan.programme;

import java.util.Optional;

/**
 * A village, or a town with no workers.
 *
 * @param referralWeight proportional to the site's share of all referrals
 * @param clinic the site of its clinic
 * @param hospital the site of its hospital, or {@code clinic} if it has none
 * @param signal whether an uplink or a phone can connect at its centre, if the sheet says
 */
public record Site(
    String name,
    int workerCount,
    double referralWeight,
    int clinic,
    int hospital,
    Optional<Coordinates> coordinates,
    Optional<Boolean> signal) {
  /** A position in decimal degrees. */
  public record Coordinates(double latitude, double longitude) {
    private static final double KM_PER_DEGREE = 111.2;

    /** Returns the kilometres east and north of {@code origin}, which must be in the region. */
    public double[] projectFrom(Coordinates origin) {
      double scale = StrictMath.cos(Math.toRadians((latitude + origin.latitude) / 2));
      return new double[] {
        Math.IEEEremainder(longitude - origin.longitude, 360) * scale * KM_PER_DEGREE,
        (latitude - origin.latitude) * KM_PER_DEGREE
      };
    }

    public double measureKm(Coordinates other) {
      double[] offset = projectFrom(other);
      return StrictMath.hypot(offset[0], offset[1]);
    }
  }
}
