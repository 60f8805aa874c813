package org.vikela.plan.mobility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Site;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Installation;
import org.vikela.scenario.Micros;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.generate.Sampler;

/**
 * The scenario of one network in one sample of movements.
 *
 * <p>A slot's contacts all start with the slot and end before its notes are written. The oracle
 * therefore finds exactly the paths of a flood that advances slot by slot.
 */
public final class ProgrammeScenario implements ScenarioSource {
  private static final long SLOT_MICROS = Micros.PER_HOUR / Slots.PER_HOUR;
  private static final int MIN_CONTACT_S = 20;
  private static final int MAX_CONTACT_S = 270;
  private static final long STAY_MICROS = MAX_CONTACT_S * Micros.PER_SECOND;
  private static final long NOTE_LEAD_MICROS = 15 * Micros.PER_SECOND;
  private static final int NOTE_BYTES = 3_000;
  private static final int TTL_DAYS = 3;
  private static final long UPLINK_BYTES_PER_S = 12_000;
  private static final int MAX_DRIFT_PPM = 30;
  private static final int MAX_OFFSET_S = 120;

  private final Movements movements;
  private final Programme programme;
  private final Network network;
  private final ScenarioHeader header;
  private final List<Note> notes = new ArrayList<>();
  private final BitSet onlineSites;

  /** The urgent referrals whose senders go to their centre. */
  private final List<Referral> visits = new ArrayList<>();

  /** By site, the index of its fixed device, or -1. */
  private final int[] fixedDevices;

  /** Creates a scenario with no notes. */
  public ProgrammeScenario(
      Programme programme, Network network, Movements movements, int warmupDays) {
    this.programme = programme;
    this.network = network;
    this.movements = movements;
    List<DeviceSpec> devices = new ArrayList<>();
    for (Site site : programme.sites()) {
      IntStream.range(0, site.workerCount())
          .forEach(index -> addDevice(site.name(), "worker", Installation.BATTERY, devices));
    }
    network
        .couriers()
        .forEach(
            courier ->
                addDevice(
                    programme.getSiteName(courier.getHome()),
                    "courier",
                    Installation.BATTERY,
                    devices));
    fixedDevices = new int[programme.sites().size()];
    Arrays.fill(fixedDevices, -1);
    BitSet facilities = programme.findFacilities();
    for (int site : programme.findFixedDeviceSites(network).stream().toArray()) {
      fixedDevices[site] = devices.size();
      addDevice(
          programme.getSiteName(site),
          facilities.get(site) ? "facility" : "relay",
          Installation.MAINS,
          devices);
    }
    onlineSites = programme.findOnlineSites(network);
    for (int count = 0; count < network.hubCount(); count++) {
      addDevice("hub-" + devices.size(), "hub", Installation.HUB, devices);
    }
    header =
        new ScenarioHeader(
            movements.getSlotCount() * SLOT_MICROS, warmupDays * Micros.PER_DAY, devices);
  }

  /**
   * Samples the warm-up and one scored week. Movements and notes depend on {@code seed} and {@code
   * runIndex}, and not on {@code network}.
   */
  public static ProgrammeScenario sampleScenario(
      Programme programme, Network network, long seed, int runIndex) {
    Assumptions assumptions = programme.assumptions();
    int warmupDays = Weekdays.COUNT * assumptions.getInteger(Assumption.WARMUP_WEEK_COUNT);
    int trafficDays = warmupDays + Weekdays.COUNT;
    Sampler sampler = new Sampler(seed, "simulation " + runIndex);
    Movements movements =
        MovementSampler.sampleMovements(programme, sampler, trafficDays + TTL_DAYS, runIndex);
    ProgrammeScenario scenario = new ProgrammeScenario(programme, network, movements, warmupDays);
    ReferralSampler referrals = new ReferralSampler(programme, movements, sampler);
    for (Assumption rate :
        List.of(Assumption.SIMULATED_REFERRALS_PER_DAY, Assumption.SIMULATED_ROUTINE_PER_DAY)) {
      int dailyCount = (int) Math.ceil(programme.countWorkers() * assumptions.getValue(rate));
      for (int day = 0; day < trafficDays; day++) {
        scenario.addNotes(
            referrals.sampleDay(day, dailyCount), rate == Assumption.SIMULATED_REFERRALS_PER_DAY);
      }
    }
    return scenario;
  }

  public void addNotes(List<Referral> referrals, boolean urgent) {
    for (Referral referral : referrals) {
      if (urgent
          && referral.hasVisit(network.visitShare())
          && referral.visitSlot() < movements.getSlotCount()) {
        visits.add(referral);
      }
      notes.add(
          new Note(
              notes.size(),
              referral.slot() * SLOT_MICROS - NOTE_LEAD_MICROS,
              referral.sender(),
              fixedDevices[referral.destination()],
              NOTE_BYTES,
              urgent,
              TTL_DAYS * Micros.PER_DAY));
    }
  }

  @Override
  public ScenarioHeader getHeader() {
    return header;
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    notes.forEach(consumer);
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    Sampler sampler = new Sampler(0, "contact lengths");
    for (int slot = 0; slot < movements.getSlotCount(); slot++) {
      int[] pairs = movements.getPairs(slot);
      long startMicros = slot * SLOT_MICROS;
      for (int index = 0; index < pairs.length; index += 2) {
        long lengthMicros =
            Math.round(sampler.nextLogUniform(MIN_CONTACT_S, MAX_CONTACT_S)) * Micros.PER_SECOND;
        consumer.accept(
            new Contact(startMicros, startMicros + lengthMicros, pairs[index], pairs[index + 1]));
      }
    }
    for (Referral visit : visits) {
      int fixedDevice = fixedDevices[visit.village()];
      if (fixedDevice >= 0) {
        long startMicros = visit.visitSlot() * SLOT_MICROS;
        consumer.accept(
            new Contact(startMicros, startMicros + STAY_MICROS, visit.sender(), fixedDevice));
      }
    }
    for (Equipment link : network.equipment()) {
      if (link.isUplink()) {
        consumer.accept(
            new Contact(
                0,
                header.durationMicros(),
                fixedDevices[link.site()],
                fixedDevices[link.otherSite()],
                UPLINK_BYTES_PER_S));
      }
    }
  }

  /** All gateways share one channel, on which only the linked ones hear each other. */
  @Override
  public void forEachLink(Consumer<NarrowbandLink> consumer) {
    Assumptions assumptions = programme.assumptions();
    for (Equipment link : network.equipment()) {
      if (link.narrowband()) {
        consumer.accept(
            new NarrowbandLink(
                0,
                header.durationMicros(),
                fixedDevices[link.site()],
                fixedDevices[link.otherSite()],
                "gateways",
                Math.round(assumptions.getValue(Assumption.GATEWAY_BITS_PER_S)),
                assumptions.getValue(Assumption.GATEWAY_LOSS_SHARE)));
      }
    }
  }

  @Override
  public void forEachAttendance(Consumer<Attendance> consumer) {
    forEachStay((attendance, site) -> consumer.accept(attendance));
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    if (onlineSites.isEmpty()) {
      return;
    }
    onlineSites.stream()
        .filter(site -> fixedDevices[site] >= 0)
        .forEach(
            site ->
                consumer.accept(
                    new Coverage(
                        0, header.durationMicros(), fixedDevices[site], UPLINK_BYTES_PER_S)));
    forEachStay(
        (stay, site) -> {
          if (onlineSites.get(site) && stay.device() != fixedDevices[site]) {
            consumer.accept(
                new Coverage(
                    stay.startMicros(), stay.endMicros(), stay.device(), UPLINK_BYTES_PER_S));
          }
        });
    for (Referral visit : visits) {
      if (onlineSites.get(visit.village())) {
        long startMicros = visit.visitSlot() * SLOT_MICROS;
        consumer.accept(
            new Coverage(
                startMicros, startMicros + STAY_MICROS, visit.sender(), UPLINK_BYTES_PER_S));
      }
    }
  }

  /**
   * Streams each stay at a centre, with its site. A fixed device attends only while it has company,
   * so that encounters can run in parallel.
   */
  private void forEachStay(ObjIntConsumer<Attendance> consumer) {
    record Presence(int site, int device) {}
    int[][] presences = movements.listPresences(network.couriers());
    Map<Presence, Integer> firstSlots = new LinkedHashMap<>();
    for (int slot = 0; slot <= presences.length; slot++) {
      Map<Presence, Integer> current = new LinkedHashMap<>();
      for (int index = 0; slot < presences.length && index < presences[slot].length; index += 2) {
        int site = presences[slot][index];
        for (int device : new int[] {presences[slot][index + 1], fixedDevices[site]}) {
          if (device >= 0) {
            Presence presence = new Presence(site, device);
            current.put(presence, firstSlots.getOrDefault(presence, slot));
          }
        }
      }
      long endMicros = (slot - 1) * SLOT_MICROS + STAY_MICROS;
      firstSlots.keySet().removeAll(current.keySet());
      firstSlots.forEach(
          (ended, firstSlot) ->
              consumer.accept(
                  new Attendance(
                      firstSlot * SLOT_MICROS,
                      endMicros,
                      ended.device(),
                      programme.getSiteName(ended.site())),
                  ended.site()));
      firstSlots = current;
    }
  }

  private static void addDevice(
      String village, String role, Installation installation, List<DeviceSpec> devices) {
    Sampler sampler = new Sampler(devices.size(), "clock");
    devices.add(
        new DeviceSpec(
                role + "-" + devices.size(),
                village,
                role,
                sampler.nextInt(-MAX_DRIFT_PPM, MAX_DRIFT_PPM),
                sampler.nextInt(-MAX_OFFSET_S, MAX_OFFSET_S) * Micros.PER_SECOND,
                OptionalLong.empty())
            .withInstallation(installation));
  }
}
