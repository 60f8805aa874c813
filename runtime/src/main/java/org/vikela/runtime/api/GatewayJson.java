package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.IntFunction;
import org.vikela.core.fleet.GatewayHealth;
import org.vikela.core.kernel.Micros;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.platform.ModemProfile;

/** A device's narrowband modems, as it knows them and as its fleet report has them. */
final class GatewayJson {
  private static final int PERCENT = 100;

  private GatewayJson() {}

  static void putStatuses(ArrayNode array, List<GatewayStatus> modems) {
    for (GatewayStatus modem : modems) {
      ObjectNode json = addModem(array, modem.connected(), Math.round(PERCENT * modem.load()));
      ModemProfile profile = modem.profile();
      if (profile != null) {
        json.put("bits_per_s", Math.round(profile.bitsPerSecond()))
            .put("duty_cycle", profile.dutyCycle());
      }
      ArrayNode links = json.putArray("links");
      for (GatewayStatus.Link link : modem.links()) {
        addLink(links, link.peer().enrolment().deviceId(), link.working(), link.outageMicros())
            .put("loss_percent", Math.round(PERCENT * link.lossShare()))
            .put("queued_count", link.queuedCount())
            .put("queued_bytes", link.queuedBytes())
            .put("oldest_queued_s", link.oldestMicros() / Micros.SECOND)
            .put("silence_s", link.silenceMicros() / Micros.SECOND);
      }
    }
  }

  /** {@code getDeviceId} maps a roster index to its device's id. */
  static void putReports(
      ArrayNode array, List<GatewayHealth> modems, IntFunction<String> getDeviceId) {
    for (GatewayHealth modem : modems) {
      ArrayNode links = addModem(array, modem.connected(), modem.loadPercent()).putArray("links");
      for (GatewayHealth.Link link : modem.links()) {
        addLink(
                links,
                getDeviceId.apply(link.peerIndex()),
                link.outageMicros() == 0,
                link.outageMicros())
            .put("loss_percent", link.lossPercent())
            .put("queued_count", link.queuedCount());
      }
    }
  }

  private static ObjectNode addModem(ArrayNode array, boolean connected, long loadPercent) {
    return array.addObject().put("connected", connected).put("load_percent", loadPercent);
  }

  private static ObjectNode addLink(
      ArrayNode links, String peerId, boolean working, long outageMicros) {
    ObjectNode json = links.addObject().put("peer", peerId).put("working", working);
    return working ? json : json.put("outage_s", outageMicros / Micros.SECOND);
  }
}
