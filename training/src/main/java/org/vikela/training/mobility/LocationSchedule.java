package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;
import org.vikela.scenario.generate.Sampler;

/** Where each device is, and the encounters that follow from that. Times are in hours. */
final class LocationSchedule {
  /** However full a place is, a device has about this many contacts an hour there. */
  private static final double MAX_CONTACTS_PER_HOUR = 3;

  /**
   * A place.
   *
   * @param pairRate the contacts an hour of two devices there; infinite if all are in range
   * @param host the device that every visitor meets, or {@link RuralMap#NONE}
   */
  record Place(String name, double pairRate, int host) {}

  /** One part of a round trip. */
  record Stop(Place place, double hours) {}

  record Stay(int device, double startHour, double endHour) {}

  private final Sampler sampler;
  private final int dayCount;
  private final Map<Place, List<Stay>> stays = new LinkedHashMap<>();
  private final Map<Integer, NavigableMap<Double, Double>> absences = new HashMap<>();
  private final List<Contact> contacts = new ArrayList<>();

  LocationSchedule(Sampler sampler, int dayCount) {
    this.sampler = sampler;
    this.dayCount = dayCount;
  }

  /** Sends {@code device} through {@code stops}, unless it is out already; returns if it went. */
  boolean addRoundTrip(int device, double startHour, List<Stop> stops) {
    double endHour = startHour + stops.stream().mapToDouble(Stop::hours).sum();
    if (startHour < 0 || endHour > 24 * dayCount || !isAtHome(device, startHour, endHour)) {
      return false;
    }
    getAbsences(device).put(startHour, endHour);
    double hour = startHour;
    for (Stop stop : stops) {
      stays
          .computeIfAbsent(stop.place, place -> new ArrayList<>())
          .add(new Stay(device, hour, hour + stop.hours));
      hour += stop.hours;
    }
    return true;
  }

  /** Adds a contact between two devices if neither is on a round trip. */
  void addHomeContact(double hour, int first, int second) {
    if (isAtHome(first, hour, hour) && isAtHome(second, hour, hour)) {
      addContact(hour, first, second);
    }
  }

  /** Draws the contacts of all stays. Call it once, after the last round trip. */
  List<Contact> drawContacts() {
    stays.forEach(
        (place, visits) -> {
          if (Double.isFinite(place.pairRate)) {
            addPlaceContacts(place, visits);
          }
        });
    return contacts;
  }

  void emitAttendances(Consumer<Attendance> consumer) {
    stays.forEach(
        (place, visits) -> {
          for (Stay stay : Double.isFinite(place.pairRate) ? List.<Stay>of() : visits) {
            consumer.accept(
                new Attendance(
                    toMicros(stay.startHour), toMicros(stay.endHour), stay.device, place.name));
          }
        });
  }

  Map<Place, List<Stay>> getStays() {
    return stays;
  }

  static long toMicros(double hours) {
    return Math.round(hours * Micros.PER_HOUR);
  }

  private void addPlaceContacts(Place place, List<Stay> visits) {
    visits.sort(Comparator.comparingDouble(Stay::startHour));
    List<Stay> present = new ArrayList<>();
    for (Stay stay : visits) {
      present.removeIf(other -> other.endHour <= stay.startHour);
      double meanGapHours = Math.max(1 / place.pairRate, present.size() / MAX_CONTACTS_PER_HOUR);
      for (Stay other : present) {
        double hour = stay.startHour + sampler.nextExponential(meanGapHours);
        while (hour < Math.min(stay.endHour, other.endHour)) {
          addContact(hour, stay.device, other.device);
          hour += sampler.nextExponential(meanGapHours);
        }
      }
      for (int count = sampler.nextInt(1, 2); place.host != RuralMap.NONE && count > 0; count--) {
        addContact(sampler.nextUniform(stay.startHour, stay.endHour), stay.device, place.host);
      }
      present.add(stay);
    }
  }

  private void addContact(double hour, int first, int second) {
    if (first != second && hour >= 0 && hour < 24 * dayCount) {
      long micros = toMicros(hour);
      contacts.add(
          new Contact(
              micros, micros + Micros.fromSeconds(sampler.nextLogUniform(20, 300)), first, second));
    }
  }

  private boolean isAtHome(int device, double startHour, double endHour) {
    Map.Entry<Double, Double> absence = getAbsences(device).floorEntry(endHour);
    return absence == null || absence.getValue() <= startHour;
  }

  /** Returns the end of each round trip of {@code device}, by its start. */
  NavigableMap<Double, Double> getAbsences(int device) {
    return absences.computeIfAbsent(device, key -> new TreeMap<>());
  }
}
