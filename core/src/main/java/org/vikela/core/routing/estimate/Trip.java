package org.vikela.core.routing.estimate;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trip that a device's user has declared.
 *
 * @param leadMinutes the time until the stated departure; negative after it
 */
public record Trip(int village, int leadMinutes) {
  /** A trip counts for this long after its stated departure. */
  public static final int DURATION_MINUTES = 8 * 60;

  /** A trip that is further ahead is not advertised yet. */
  static final int MAX_LEAD_MINUTES = 24 * 60;

  /** Returns the one of {@code trips} that a device advertises: the nearest in time. */
  public static @Nullable Trip selectCurrent(List<Trip> trips) {
    return trips.stream()
        .filter(
            trip -> trip.leadMinutes >= -DURATION_MINUTES && trip.leadMinutes <= MAX_LEAD_MINUTES)
        .min(Comparator.comparingInt(trip -> Math.abs(trip.leadMinutes)))
        .orElse(null);
  }
}
