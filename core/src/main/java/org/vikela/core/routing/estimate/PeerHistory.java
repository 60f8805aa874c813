package org.vikela.core.routing.estimate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The recent meetings with one peer, and the routes that it advertised at the last.
 *
 * @param meetingMinutes at least one time on this device's habit clock, in increasing order
 * @param routeStartMinutes the start of the peer's timetable, on the same clock
 */
record PeerHistory(Address address, int[] meetingMinutes, Routes routes, int routeStartMinutes) {
  static final int MEMORY_DAYS = 35;
  static final int MEMORY_MINUTES = MEMORY_DAYS * Timetable.DAY_HOURS * Timetable.HOUR_MINUTES;

  /** Sessions with one peer within this time are one meeting. */
  static final int SAME_MEETING_MINUTES = 30;

  static final int MAX_MEETING_COUNT = 64;

  private static final Routes UPLINK_ROUTES =
      new Routes(
          new RouteTable(new int[0], Advert.NO_COSTS),
          new RouteTable(new int[] {Routes.UPLINK_KEY}, new byte[Costs.MEASURE_COUNT]),
          new byte[1],
          Advert.NO_COSTS,
          null);

  private static final int ADDRESS = 1;
  private static final int MEETINGS = 2;
  private static final int ROUTES = 3;
  private static final int ROUTE_START = 4;

  /** Returns the history after a meeting at {@code nowMinutes} in which {@code advert} came. */
  static PeerHistory addMeeting(@Nullable PeerHistory earlier, Advert advert, int nowMinutes) {
    return new PeerHistory(
        advert.address(),
        appendTime(earlier, nowMinutes),
        advert.routes(),
        nowMinutes - advert.routeAgeMinutes());
  }

  /** Returns the history of the uplinks after one was open at {@code nowMinutes}. */
  static PeerHistory addUplink(@Nullable PeerHistory earlier, int nowMinutes) {
    return new PeerHistory(
        new Address(Routes.UPLINK_INDEX, 0),
        appendTime(earlier, nowMinutes),
        UPLINK_ROUTES,
        nowMinutes);
  }

  private static int[] appendTime(@Nullable PeerHistory earlier, int nowMinutes) {
    int[] times = earlier == null ? new int[0] : earlier.meetingMinutes;
    if (earlier == null || nowMinutes - earlier.getLastMinutes() >= SAME_MEETING_MINUTES) {
      int firstIndex = Math.max(0, times.length + 1 - MAX_MEETING_COUNT);
      times = Arrays.copyOfRange(times, firstIndex, times.length + 1);
      times[times.length - 1] = nowMinutes;
    }
    return times;
  }

  static PeerHistory decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    ByteReader section = fields.getSection(MEETINGS);
    int[] times = new int[1 + section.readBounded(MAX_MEETING_COUNT - 1)];
    for (int index = 0; index < times.length; index++) {
      times[index] = (index == 0 ? 0 : times[index - 1]) + section.readBounded(Integer.MAX_VALUE);
    }
    return new PeerHistory(
        Address.read(fields.getSection(ADDRESS)),
        times,
        Routes.read(fields.getFields(ROUTES)),
        (int) fields.getLong(ROUTE_START));
  }

  byte[] encode() {
    ByteWriter section = new ByteWriter().writeVarint(meetingMinutes.length - 1L);
    long previousMinutes = 0;
    for (int minutes : meetingMinutes) {
      section.writeVarint(minutes - previousMinutes);
      previousMinutes = minutes;
    }
    return new FieldWriter()
        .writeBytes(ADDRESS, address.write(new ByteWriter()).toByteArray())
        .writeBytes(MEETINGS, section.toByteArray())
        .writeFields(ROUTES, routes.toFields())
        .writeLong(ROUTE_START, routeStartMinutes)
        .toByteArray();
  }

  int getLastMinutes() {
    return meetingMinutes[meetingMinutes.length - 1];
  }

  /** Returns the index of the first meeting that is still remembered at {@code nowMinutes}. */
  int findFirstRemembered(int nowMinutes) {
    int found = Arrays.binarySearch(meetingMinutes, nowMinutes - MEMORY_MINUTES);
    return found < 0 ? -found - 1 : found;
  }

  int countMeetings(int nowMinutes) {
    return meetingMinutes.length - findFirstRemembered(nowMinutes);
  }

  /** Returns the hour of the peer's timetable that corresponds to this device's {@code hour}. */
  int toTimetableHour(int hour) {
    int startHour = Math.round((float) routeStartMinutes / Timetable.HOUR_MINUTES);
    return Math.floorMod(hour - startHour, Timetable.WEEK_HOURS);
  }
}
