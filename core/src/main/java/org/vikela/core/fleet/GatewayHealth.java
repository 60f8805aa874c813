package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.narrowband.GatewayStatus;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a fleet report says of one narrowband modem. The values are coarse, since each change causes
 * a report.
 *
 * @param loadPercent of the permitted airtime in about the last hour, in steps of 10
 */
public record GatewayHealth(boolean connected, int loadPercent, List<Link> links) {
  private static final int PERCENT_STEP = 10;
  private static final int MAX_LINK_COUNT = 64;

  /**
   * One link to another gateway.
   *
   * @param peerIndex that gateway's roster index
   * @param outageMicros rounded up to hours; 0 if the link works
   * @param lossPercent in steps of 10
   * @param queuedCount the notes and statuses that wait for the link
   */
  public record Link(int peerIndex, long outageMicros, int lossPercent, int queuedCount) {}

  static GatewayHealth summarize(GatewayStatus status) {
    List<Link> links = new ArrayList<>();
    for (GatewayStatus.Link link : status.links()) {
      links.add(
          new Link(
              link.peer().index(),
              link.working() ? 0 : (link.outageMicros() / Micros.HOUR + 1) * Micros.HOUR,
              roundToPercent(link.lossShare()),
              link.queuedCount()));
    }
    return new GatewayHealth(status.connected(), roundToPercent(status.load()), links);
  }

  static GatewayHealth decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    boolean connected = reader.readBoolean();
    int loadPercent = reader.readBounded(DeviceHealth.FULL_PERCENT);
    List<Link> links = new ArrayList<>();
    for (int count = reader.readBounded(MAX_LINK_COUNT); count > 0; count--) {
      links.add(
          new Link(
              reader.readBounded(Member.MAX_VERSION),
              reader.readBounded(Integer.MAX_VALUE) * Micros.HOUR,
              reader.readBounded(DeviceHealth.FULL_PERCENT),
              reader.readBounded(Integer.MAX_VALUE)));
    }
    return new GatewayHealth(connected, loadPercent, links);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeBoolean(connected).writeVarint(loadPercent);
    writer.writeVarint(links.size());
    for (Link link : links) {
      writer.writeVarint(link.peerIndex()).writeVarint(link.outageMicros() / Micros.HOUR);
      writer.writeVarint(link.lossPercent()).writeVarint(link.queuedCount());
    }
    return writer.toByteArray();
  }

  private static int roundToPercent(double share) {
    return PERCENT_STEP * (int) Math.round(share * DeviceHealth.FULL_PERCENT / PERCENT_STEP);
  }
}
