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
 * @param timetable null if it was left out of the advert
 */
public record Routes(
    RouteTable devices, RouteTable landmarks, byte[] villageCosts, @Nullable Timetable timetable) {
  private static final int DEVICES = 1;
  private static final int LANDMARKS = 2;
  private static final int VILLAGE_COSTS = 3;
  private static final int TIMETABLE = 4;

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
    return timetable == null ? fields : fields.writeBytes(TIMETABLE, timetable.encode());
  }

  Routes removeTimetable() {
    return new Routes(devices, landmarks, villageCosts, null);
  }

  boolean isBusy(int deviceIndex) {
    return landmarks.findRow(getBusyKey(deviceIndex)) >= 0;
  }
}
