package org.vikela.core.narrowband;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.ModemProfile;

/**
 * One of a device's narrowband modems, and its links that have a session.
 *
 * @param connected false while the host has lost the modem
 * @param profile null if it has not been present since the device loaded its state
 * @param load the share of about the last hour's permitted airtime that it used, from 0 to 1
 */
public record GatewayStatus(
    int modemIndex,
    boolean connected,
    @Nullable ModemProfile profile,
    double load,
    List<Link> links) {
  /**
   * One link's health and queue.
   *
   * @param outageMicros how long the peer has not answered; 0 while the link works
   * @param silenceMicros the time since the peer's last frame; an idle one sends about 4 an hour
   * @param lossShare the share of the data frames to the peer that had to be repeated
   * @param queuedCount the notes and statuses that wait for the link, and that the peer may lack
   * @param queuedBytes their size, and that of what is being sent
   * @param oldestMicros the time since the earliest of them became urgent, or 0
   */
  public record Link(
      Member peer,
      boolean working,
      long outageMicros,
      long silenceMicros,
      double lossShare,
      int queuedCount,
      long queuedBytes,
      long oldestMicros) {}
}
