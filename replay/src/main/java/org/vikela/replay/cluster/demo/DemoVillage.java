package org.vikela.replay.cluster.demo;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Installation;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/**
 * A day in a village of 24 devices: a clinic, three hamlets of seven workers, and two couriers who
 * walk one route in opposite directions. No worker ever meets the clinic.
 *
 * <p>With a signal, the couriers do not meet it either. They pass a ridge with mobile data instead,
 * and a 25th device is the hub.
 */
public final class DemoVillage implements ScenarioSource {
  public static final String SENDER_ID = "worker-1";
  public static final String DESTINATION_ID = "clinic";

  /**
   * The earliest time of the first referral. A receipt for an earlier one would reach the hub
   * before the second courier has ever been in the sender's hamlet.
   */
  public static final long REFERRAL_MICROS = 120 * Micros.PER_SECOND;

  private static final List<String> HAMLETS = List.of("river", "hill", "forest");
  private static final int HAMLET_SIZE = 7;
  private static final int CLINIC = 0;
  private static final int COURIER_COUNT = 2;
  private static final int FIRST_WORKER = 1 + COURIER_COUNT;
  private static final long STOP_MICROS = 120 * Micros.PER_SECOND;
  private static final long CONTACT_MICROS = 90 * Micros.PER_SECOND;
  private static final long SIGNAL_MICROS = 30 * Micros.PER_SECOND;
  private static final long SIGNAL_BYTES_PER_SECOND = 5_000;
  private static final int STOPS_PER_NOTE = 10;
  private static final int NOTE_BYTES = 2_000;
  private static final long NOTE_TTL_MICROS = 6 * Micros.PER_HOUR;
  private static final double MAX_DRIFT_PPM = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<DeviceSpec> devices = new ArrayList<>();
  private final List<Contact> contacts = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();
  private final List<Coverage> coverage = new ArrayList<>();
  private final boolean hasSignal;

  public DemoVillage(boolean hasSignal) {
    this.hasSignal = hasSignal;
    addDevices();
    if (hasSignal) {
      addHub();
    }
    for (int stop = 0; stop < Micros.PER_DAY / STOP_MICROS; stop++) {
      addContacts(stop);
      if (stop % STOPS_PER_NOTE == STOPS_PER_NOTE - 1) {
        addNote(stop * STOP_MICROS);
      }
    }
  }

  @Override
  public ScenarioHeader getHeader() {
    return new ScenarioHeader(Micros.PER_DAY, 0, devices);
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    contacts.forEach(consumer);
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    notes.forEach(consumer);
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    coverage.forEach(consumer);
  }

  private void addHub() {
    DeviceSpec hub = new DeviceSpec("hub", "server", "hub", 0, 0, OptionalLong.empty());
    devices.add(hub.withInstallation(Installation.HUB));
    devices.set(CLINIC, devices.get(CLINIC).withInstallation(Installation.MAINS));
    coverage.add(new Coverage(0, Micros.PER_DAY, CLINIC, SIGNAL_BYTES_PER_SECOND));
  }

  private void addDevices() {
    addDevice(DESTINATION_ID, "centre", "clinic");
    for (int courier = 1; courier <= COURIER_COUNT; courier++) {
      addDevice("courier-" + courier, "road", "courier");
    }
    for (int worker = 0; worker < HAMLETS.size() * HAMLET_SIZE; worker++) {
      addDevice("worker-" + (worker + 1), HAMLETS.get(worker / HAMLET_SIZE), "worker");
    }
  }

  private void addDevice(String id, String village, String role) {
    double driftPpm = random.nextDouble(-MAX_DRIFT_PPM, MAX_DRIFT_PPM);
    devices.add(new DeviceSpec(id, village, role, driftPpm, 0, OptionalLong.empty()));
  }

  private void addContacts(int stop) {
    for (int courier = 1; courier <= COURIER_COUNT; courier++) {
      int hamlet = Math.floorMod(courier == 1 ? -stop : stop + 1, HAMLETS.size() + 1);
      if (hamlet == HAMLETS.size() && hasSignal) {
        long startMicros = stop * STOP_MICROS;
        coverage.add(
            new Coverage(
                startMicros, startMicros + SIGNAL_MICROS, courier, SIGNAL_BYTES_PER_SECOND));
      } else if (hamlet == HAMLETS.size()) {
        addContact(stop, courier, CLINIC);
      } else {
        addContact(stop, courier, FIRST_WORKER + hamlet * HAMLET_SIZE);
        addContact(stop, courier, drawWorker(hamlet));
      }
    }
    for (int hamlet = 0; hamlet < HAMLETS.size(); hamlet++) {
      addContact(stop, drawWorker(hamlet), drawWorker(hamlet));
    }
  }

  private void addContact(int stop, int deviceA, int deviceB) {
    if (deviceA != deviceB) {
      contacts.add(
          new Contact(stop * STOP_MICROS, stop * STOP_MICROS + CONTACT_MICROS, deviceA, deviceB));
    }
  }

  private void addNote(long timeMicros) {
    int sender = drawWorker(random.nextInt(HAMLETS.size()));
    notes.add(
        new Note(
            notes.size(),
            timeMicros,
            sender,
            CLINIC,
            NOTE_BYTES,
            random.nextBoolean(),
            NOTE_TTL_MICROS));
  }

  private int drawWorker(int hamlet) {
    return FIRST_WORKER + hamlet * HAMLET_SIZE + random.nextInt(HAMLET_SIZE);
  }
}
