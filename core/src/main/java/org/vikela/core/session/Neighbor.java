package org.vikela.core.session;

import org.vikela.core.identity.Member;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * The latest beacon of an enrolled device. Beacons are not authenticated: they may steer energy and
 * connections, never a promise.
 */
public record Neighbor(Member member, RadioEvent.BeaconHeard beacon) {
  /** Returns the content of {@code section}, which is empty if the sender set none. */
  public ByteReader readSection(BeaconSection section) {
    return BeaconCodec.readSection(beacon.payload(), section);
  }

  boolean hasInvited(int memberIndex) {
    try {
      ByteReader invitations = readSection(BeaconSection.INVITATIONS);
      while (invitations.hasRemaining()) {
        if (invitations.readVarint() == memberIndex) {
          return true;
        }
      }
      return false;
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
