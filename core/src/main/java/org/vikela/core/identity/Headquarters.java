package org.vikela.core.identity;

import org.jspecify.annotations.Nullable;

/** Selects the device that collects the programme's status reports. */
public final class Headquarters {
  private Headquarters() {}

  /**
   * Returns the device that the settings name, else the first publisher, else the first device.
   * Revoked devices are skipped.
   */
  public static @Nullable Member findDevice(Roster roster) {
    Integer namedIndex = roster.getSettings().headquartersIndex();
    Member named = namedIndex == null ? null : roster.findMember(namedIndex);
    if (named != null && named.isActiveDevice()) {
      return named;
    }
    Member publisher =
        roster.findFirstMember(member -> member.isActiveDevice() && member.enrolment().publisher());
    return publisher != null ? publisher : roster.findFirstMember(Member::isActiveDevice);
  }
}
