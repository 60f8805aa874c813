package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/**
 * Turns each clinic into a facility, if the recipe has facilities. The other generators use a
 * clinic's first phone for the whole clinic; this assigns its contacts and notes to the members.
 */
final class ClinicStaff {
  private static final long FIRST_SHIFT_MICROS = 6 * Micros.PER_HOUR;
  private static final long HANDOVER_MICROS = Micros.PER_HOUR / 4;

  private record MemberHour(int member, long hour) {}

  private final Recipe recipe;
  private final boolean inShifts;
  private final List<DeviceSpec> devices;
  private final Map<Integer, Destinations.Facility> facilitiesByFirstPhone = new TreeMap<>();

  ClinicStaff(Recipe recipe, Population population) {
    this.recipe = recipe;
    inShifts = recipe.hasShifts();
    devices = new ArrayList<>(population.devices);
    if (recipe.hasFacilities()) {
      for (List<Integer> phones : population.clinicPhones) {
        String facilityId = "facility-" + phones.get(0);
        phones.forEach(phone -> devices.set(phone, devices.get(phone).withFacility(facilityId)));
      }
    } else if (recipe.isSet(Parameter.WIPE_MEMBERS_DAY)) {
      throw new IllegalArgumentException("wipe_members_day needs facilities");
    }
    new Destinations(devices)
        .getFacilities()
        .forEach(facility -> facilitiesByFirstPhone.put(facility.members().get(0), facility));
  }

  List<DeviceSpec> getDevices() {
    return devices;
  }

  /** Passes on the contacts of {@code mobility} with the members on duty, then the handovers. */
  void emitContacts(Consumer<Consumer<Contact>> mobility, Consumer<Contact> consumer) {
    mobility.accept(contact -> assignContact(contact, consumer));
    if (inShifts) {
      facilitiesByFirstPhone
          .values()
          .forEach(facility -> emitHandovers(facility.members(), consumer));
    }
  }

  /** Lets a member on duty send a clinic's note. */
  Note assignSender(Note note) {
    return note.withAddresses(
        listOnDuty(note.sender(), note.timeMicros()).get(0), note.destination());
  }

  Note assignDestination(Note note) {
    Destinations.Facility facility = facilitiesByFirstPhone.get(note.destination());
    return facility == null ? note : note.withAddresses(note.sender(), facility.index());
  }

  /**
   * Returns the time of each wipe by device. Visitors from other villages bring most notes, so each
   * facility loses the member that meets the most of them in one hour of the day, as that hour
   * ends.
   */
  Map<Integer, Long> scheduleWipes(Consumer<Consumer<Contact>> contacts) {
    if (!recipe.isSet(Parameter.WIPE_MEMBERS_DAY)) {
      return Map.of();
    }
    Map<MemberHour, Integer> visitCounts = new LinkedHashMap<>();
    contacts.accept(contact -> countVisit(contact, visitCounts));
    Map<String, MemberHour> peaks = new TreeMap<>();
    Comparator<MemberHour> byVisits = Comparator.comparing(key -> visitCounts.getOrDefault(key, 0));
    visitCounts
        .keySet()
        .forEach(
            key ->
                peaks.merge(
                    devices.get(key.member()).facility(), key, BinaryOperator.maxBy(byVisits)));
    long dayMicros = recipe.getLong(Parameter.WIPE_MEMBERS_DAY, 0) * Micros.PER_DAY;
    Map<Integer, Long> wipes = new TreeMap<>();
    peaks
        .values()
        .forEach(peak -> wipes.put(peak.member(), dayMicros + (peak.hour() + 1) * Micros.PER_HOUR));
    return wipes;
  }

  private void countVisit(Contact contact, Map<MemberHour, Integer> visitCounts) {
    long hour = contact.startMicros() % Micros.PER_DAY / Micros.PER_HOUR;
    for (int device : List.of(contact.deviceA(), contact.deviceB())) {
      DeviceSpec host = devices.get(device);
      if (!host.facility().isEmpty()
          && !host.village().equals(devices.get(contact.getPeer(device)).village())) {
        visitCounts.merge(new MemberHour(device, hour), 1, Integer::sum);
      }
    }
  }

  private void assignContact(Contact contact, Consumer<Contact> consumer) {
    if (devices
        .get(contact.deviceA())
        .facility()
        .equals(devices.get(contact.deviceB()).facility())) {
      consumer.accept(contact);
      return;
    }
    for (int deviceA : listOnDuty(contact.deviceA(), contact.startMicros())) {
      for (int deviceB : listOnDuty(contact.deviceB(), contact.startMicros())) {
        consumer.accept(new Contact(contact.startMicros(), contact.endMicros(), deviceA, deviceB));
      }
    }
  }

  /** Returns the devices that stand for {@code device} at {@code timeMicros}. */
  private List<Integer> listOnDuty(int device, long timeMicros) {
    Destinations.Facility facility = facilitiesByFirstPhone.get(device);
    if (facility == null) {
      return List.of(device);
    }
    List<Integer> members = facility.members();
    long shift =
        Math.floorMod(timeMicros - FIRST_SHIFT_MICROS, Micros.PER_DAY)
            * members.size()
            / Micros.PER_DAY;
    return inShifts ? List.of(members.get((int) shift)) : members;
  }

  private void emitHandovers(List<Integer> members, Consumer<Contact> consumer) {
    int count = members.size();
    for (int shift = 0; count > 1 && shift < count * recipe.getDayCount(); shift++) {
      long startMicros = FIRST_SHIFT_MICROS + shift * Micros.PER_DAY / count;
      if (startMicros + HANDOVER_MICROS < recipe.getDayCount() * Micros.PER_DAY) {
        consumer.accept(
            new Contact(
                startMicros,
                startMicros + HANDOVER_MICROS,
                members.get(Math.floorMod(shift - 1, count)),
                members.get(shift % count)));
      }
    }
  }
}
