package org.vikela.core.routing.estimate;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The part of an advert that a device computes about once a day, and that its peers store. Its size
 * does not depend on that of the network: only the nearest devices have routes of their own, and
 * the others are found through <em>landmarks</em>, which are villages and busy destinations.
 *
 * @param villageCosts for each landmark, the mean proximity of this device's fellow villagers
 * @param downlinkCosts for each landmark, its own proximity to an uplink; empty without a route to
 *     one
 * @param timetable null if it was left out of the advert
 */
public record Routes(
    RouteTable devices,
    RouteTable landmarks,
    byte[] villageCosts,
    byte[] downlinkCosts,
    @Nullable Timetable timetable) {
  /** Stands for any uplink, which is learned and advertised as a busy destination. */
  public static final int UPLINK_INDEX = Member.MAX_VERSION;

  public static final int UPLINK_KEY = getBusyKey(UPLINK_INDEX);

  private static final int DEVICES = 1;
  private static final int LANDMARKS = 2;
  private static final int VILLAGE_COSTS = 3;
  private static final int TIMETABLE = 4;
  private static final int DOWNLINK_COSTS = 5;

  /** Returns the landmark key of a busy destination. That of a village is its index. */
  public static int getBusyKey(int deviceIndex) {
    return Member.MAX_VERSION + deviceIndex;
  }

  static boolean isBusyKey(int key) {
    return key >= Member.MAX_VERSION;
  }

  static Routes read(FieldReader fields) {
    RouteTable landmarks = RouteTable.read(fields.getSection(LANDMARKS));
    int landmarkCount = landmarks.keys().length;
    return new Routes(
        RouteTable.read(fields.getSection(DEVICES)),
        landmarks,
        fields.getSection(VILLAGE_COSTS).readRaw(landmarkCount),
        fields.hasField(DOWNLINK_COSTS)
            ? fields.getSection(DOWNLINK_COSTS).readRaw(landmarkCount)
            : Advert.NO_COSTS,
        fields.hasField(TIMETABLE)
            ? Timetable.read(fields.getSection(TIMETABLE), landmarkCount)
            : null);
  }

  FieldWriter toFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(DEVICES, devices.encode())
            .writeBytes(LANDMARKS, landmarks.encode())
            .writeBytes(VILLAGE_COSTS, villageCosts);
    if (downlinkCosts.length > 0) {
      fields.writeBytes(DOWNLINK_COSTS, downlinkCosts);
    }
    return timetable == null ? fields : fields.writeBytes(TIMETABLE, timetable.encode());
  }

  Routes removeTimetable() {
    return new Routes(devices, landmarks, villageCosts, downlinkCosts, null);
  }

  /** Returns the downlink cost of the landmark in {@code row}. */
  public int getDownlinkCost(int row) {
    return row >= downlinkCosts.length ? Costs.MAX_COST : downlinkCosts[row] & 0xff;
  }

  boolean isBusy(int deviceIndex) {
    return landmarks.findRow(getBusyKey(deviceIndex)) >= 0;
  }
}
