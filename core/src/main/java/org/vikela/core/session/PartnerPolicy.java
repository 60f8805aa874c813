package org.vikela.core.session;

/** Limits the sessions that a device starts; in a crowd it cannot talk to everyone. */
@FunctionalInterface
public interface PartnerPolicy {
  /**
   * Returns whether to connect to {@code neighbor} now.
   *
   * @param reopening false if a beacon was just heard from a neighbor with no recent session; true
   *     if a feature has something new for a neighbor that it may have just talked to
   */
  boolean shouldConnect(Neighbor neighbor, boolean reopening);
}
