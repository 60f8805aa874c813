package org.vikela.core.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Names;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.estimate.Trip;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The trips that this device's user has declared, one at most for each village. A trip is a hint
 * that attracts notes for that direction; it ends by itself some hours after its departure.
 */
public final class Trips {
  private static final long MAX_LEAD_MICROS = 30 * Micros.DAY;
  private static final int MAX_TRIP_COUNT = 16;

  private static final Table TABLE = new Table(58, "trip");
  private static final int VILLAGE_NAME = 1;
  private static final int VILLAGE_INDEX = 2;
  private static final int DEPARTURE = 3;

  /**
   * A trip as an app sees it.
   *
   * @param leadMicros the time until the stated departure; negative after it
   */
  public record DeclaredTrip(String village, long leadMicros) {}

  /** A stored trip, with its departure on the habit clock. */
  private record Entry(String village, int villageIndex, long departureMicros) {}

  private final DeviceClock clock;
  private final Transaction transaction;
  private final Membership membership;
  private final Map<String, Entry> entries = new TreeMap<>();

  Trips(Kernel kernel, Membership membership) {
    this.membership = membership;
    clock = kernel.getClock();
    transaction = kernel.getTransaction();
    transaction.getCommitted().scan(TABLE, (key, row) -> loadEntry(new FieldReader(row)));
  }

  /**
   * Declares a departure for {@code villageName} in {@code leadMicros}, replacing an earlier one.
   */
  public void declareTrip(String villageName, long leadMicros) {
    if (leadMicros < 0 || leadMicros > MAX_LEAD_MICROS) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "the departure must be from 0 to "
              + MAX_LEAD_MICROS / Micros.SECOND
              + " s from now, got "
              + leadMicros / Micros.SECOND);
    }
    Member resident = findResident(villageName);
    if (resident == null) {
      throw membership.rejectUnknown("village '" + villageName + "'");
    }
    String village = resident.enrolment().village();
    int villageIndex = resident.villageIndex();
    if (findEntry(villageIndex) == null && listTrips().size() >= MAX_TRIP_COUNT) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          MAX_TRIP_COUNT + " trips are declared already; cancel one first");
    }
    for (Entry entry : new ArrayList<>(entries.values())) {
      if (hasEnded(entry) || entry.villageIndex == villageIndex) {
        deleteEntry(entry);
      }
    }
    long departureMicros = clock.getHabitMicros() + leadMicros;
    entries.put(village, new Entry(village, villageIndex, departureMicros));
    FieldWriter row =
        new FieldWriter()
            .writeString(VILLAGE_NAME, village)
            .writeVarint(VILLAGE_INDEX, villageIndex);
    transaction.put(
        TABLE, encodeKey(villageIndex), row.writeLong(DEPARTURE, departureMicros).toByteArray());
  }

  public void cancelTrip(String village) {
    Member resident = findResident(village);
    Entry entry = resident == null ? entries.get(village) : findEntry(resident.villageIndex());
    if (entry == null || hasEnded(entry)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND, "no trip to '" + village + "' is declared");
    }
    deleteEntry(entry);
  }

  /** Returns the trips that have not ended, by departure. */
  public List<DeclaredTrip> listTrips() {
    return entries.values().stream()
        .filter(entry -> !hasEnded(entry))
        .sorted(Comparator.comparingLong(Entry::departureMicros))
        .map(entry -> new DeclaredTrip(entry.village, getLeadMicros(entry)))
        .collect(Collectors.toList());
  }

  /** Returns the trip to advertise now. */
  @Nullable Trip findCurrentTrip() {
    List<Trip> trips = new ArrayList<>();
    for (Entry entry : entries.values()) {
      trips.add(new Trip(entry.villageIndex, (int) (getLeadMicros(entry) / Micros.MINUTE)));
    }
    return Trip.selectCurrent(trips);
  }

  /** An exact match wins, since an earlier release may have enrolled several spellings. */
  private @Nullable Member findResident(String village) {
    Map<String, Member> residentsByVillage = new LinkedHashMap<>();
    for (Member member : membership.getRoster().getMembers()) {
      if (member.enrolment().village().equals(village)) {
        return member;
      }
      residentsByVillage.put(member.enrolment().village(), member);
    }
    String key = Names.getComparisonKey(village);
    residentsByVillage.keySet().removeIf(name -> !Names.getComparisonKey(name).equals(key));
    return residentsByVillage.values().stream().findFirst().orElse(null);
  }

  /** An entry has the name that its village had when the trip was declared. */
  private @Nullable Entry findEntry(int villageIndex) {
    return entries.values().stream()
        .filter(entry -> entry.villageIndex == villageIndex)
        .findFirst()
        .orElse(null);
  }

  private void deleteEntry(Entry entry) {
    entries.remove(entry.village);
    transaction.delete(TABLE, encodeKey(entry.villageIndex));
  }

  private void loadEntry(FieldReader row) {
    String village = row.getString(VILLAGE_NAME);
    entries.put(
        village,
        new Entry(
            village, row.getBounded(VILLAGE_INDEX, Member.MAX_VERSION), row.getLong(DEPARTURE)));
  }

  private long getLeadMicros(Entry entry) {
    return entry.departureMicros - clock.getHabitMicros();
  }

  private boolean hasEnded(Entry entry) {
    return getLeadMicros(entry) < -Trip.DURATION_MINUTES * Micros.MINUTE;
  }

  private static byte[] encodeKey(int villageIndex) {
    return new ByteWriter(Integer.BYTES).writeInt(villageIndex).toByteArray();
  }
}
