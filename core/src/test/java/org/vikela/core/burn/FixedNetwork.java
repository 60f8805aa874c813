package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.routing.Routing;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * A connected network of fixed devices, like that of {@code faultcheck}, with a facility and two
 * hubs. The seed selects the redundant links, the uplinks, the gateways, the copy limit and the
 * spent budget.
 */
final class FixedNetwork {
  static final String FACILITY = "ward";
  static final List<String> MEMBERS = List.of("m1", "m2", "m3");
  static final List<String> HUBS = List.of("hub1", "hub2");
  private static final List<String> VILLAGES =
      List.of("w1 w2 w3 c1", "w4 w5 w6 c2", "c3 c4 m1 m2 m3 clinic", "w8 w9", "hub1 hub2");
  private static final String LINKS =
      "w1-c1 w7-c1 w2-c1 w3-c1 w4-c2 w5-c2 c1-c3 c2-c4 c3-m1 c4-m2 m1-m2 m2-m3 c3-clinic w8-w9";
  private static final String OPTIONAL_LINKS = "w1-w2 w3-c2 w4-w5 c1-c4 c2-c3 c3-m2 c4-clinic";
  private static final String NARROWBAND_LINKS = "c1-clinic c1-m1 w4-clinic w4-m1";
  private static final List<String> ONLINE_DEVICES = List.of("w8", "clinic");
  private static final List<String> OPTIONAL_ONLINE_DEVICES = List.of("c1", "c2", "m2");

  /** It has a battery and a billed network, and its neighbor has a free one. */
  static final String BILLED_DEVICE = "w9";

  private static final String REVOKED_DEVICE = "w6";

  private static final int SMALL_COPY_LIMIT = 6;
  private static final List<Integer> SPENT_BYTES = List.of(1, 550_000, 700_000, 1_000_000);

  final TestNetwork network;
  final List<List<TestDevice>> links = new ArrayList<>();
  final List<TestDevice> onlineDevices = new ArrayList<>();
  private final SplittableRandom random;
  private final int copyLimit;
  private final boolean hasGateways;
  private final TestAuthority authority;
  private final Map<String, TestDevice> devicesById = new HashMap<>();
  private int spentBytes;

  FixedNetwork(long seed, SplittableRandom random) {
    this.random = random;
    // A gateway keeps a last spare token even after the note has crossed (docs/known-issues.md).
    copyLimit = random.nextBoolean() ? SMALL_COPY_LIMIT : DeviceSettings.DEFAULT.urgentCopyLimit();
    hasGateways = copyLimit > SMALL_COPY_LIMIT && random.nextBoolean();
    List<Enrolment> enrolments =
        VILLAGES.stream()
            .flatMap(ids -> splitWords(ids).map(id -> new Enrolment(id, id, ids, false)))
            .toList();
    network = new TestNetwork(seed, enrolments, createSettings(RadioProfile.LAN));
    network.getDevices().forEach(device -> devicesById.put(device.getDeviceId(), device));
    network.getRadio().setDialMicros(10 * Micros.MILLISECOND);
    network.getDevices().stream()
        .filter(device -> !device.getDeviceId().equals(BILLED_DEVICE))
        .forEach(TestDevice::connectToMains);
    authority = new TestAuthority(network);
    authority.createFacility(FACILITY, getDevices(MEMBERS));
    authority.setHubs(getDevices(HUBS));
    // A device that loses its store and counter still has the roster of its enrolment.
    for (TestDevice device : network.getDevices()) {
      Roster roster = authority.getAuthority().getRoster();
      device.replaceHandset(new Identity(roster, device.getIndex(), device.getIdentity().keys()));
      device.boot();
    }
  }

  /** Changes the roster, starts every link, and returns the enrolled devices. */
  List<TestDevice> connectDevices() {
    enrollLateDevice();
    List<TestDevice> devices =
        network.getDevices().stream()
            .filter(each -> !each.getDeviceId().equals(REVOKED_DEVICE))
            .toList();
    Stream.concat(
            splitWords(LINKS), splitWords(OPTIONAL_LINKS).filter(link -> random.nextBoolean()))
        .map(this::getEnds)
        .forEach(links::add);
    Stream.concat(
            ONLINE_DEVICES.stream(),
            OPTIONAL_ONLINE_DEVICES.stream().filter(id -> random.nextBoolean()))
        .forEach(id -> onlineDevices.add(getDevice(id)));
    onlineDevices.forEach(network.getInternet()::connect);
    connectBilledDevice();
    if (hasGateways) {
      connectGateways();
    }
    links.forEach(link -> network.getRadio().startContact(link.get(0), link.get(1)));
    return devices;
  }

  TestDevice getDevice(String deviceId) {
    return Objects.requireNonNull(devicesById.get(deviceId));
  }

  @Override
  public String toString() {
    return "links=%s online=%s copyLimit=%d gateways=%b spentBytes=%d"
        .formatted(links, onlineDevices, copyLimit, hasGateways, spentBytes);
  }

  /** Earlier disk images lack this device, and the group key that follows the revocation. */
  private void enrollLateDevice() {
    authority.revokeDevice(getDevice(REVOKED_DEVICE));
    TestDevice device =
        authority.enrollDevice(
            new Enrolment("w7", "w7", VILLAGES.get(0), false), createSettings(RadioProfile.LAN));
    device.connectToMains();
    devicesById.put(device.getDeviceId(), device);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    getDevice(REVOKED_DEVICE).crash();
  }

  private void connectGateways() {
    TestChannel channel =
        network.getRadio().addChannel(TestChannel.createProfile(100_000, 0.05), random.nextLong());
    splitWords(NARROWBAND_LINKS)
        .map(this::getEnds)
        .forEach(ends -> channel.connectPair(ends.get(0), ends.get(1), 0.1));
  }

  /** Spends none of the budget, or the share of attachments, of routine notes or of all notes. */
  private void connectBilledDevice() {
    RadioProfile lan = RadioProfile.LAN;
    RadioProfile.Budget battery = new RadioProfile.Budget(1_000_000, lan.budget().periodMicros());
    TestDevice device = getDevice(BILLED_DEVICE);
    device.setSettings(
        createSettings(
            new RadioProfile(lan.advert(), lan.scan(), lan.cpu(), lan.link(), null, battery)));
    device.setRemainingJoules(battery.joules());
    device.boot();
    device.call(
        services -> {
          services.uplinks().setDataBudget(1L);
          return true;
        });
    network.getInternet().startCoverage(device, 1_000_000, true);
    spentBytes = SPENT_BYTES.get(random.nextInt(SPENT_BYTES.size()));
    for (int byteCount = spentBytes; byteCount > 0; byteCount -= 50_000) {
      NoteRequest request =
          NoteRequest.of("clinic", new byte[Math.min(byteCount, 50_000)], Priority.URGENT);
      device.call(services -> services.messages().send(request));
    }
    network.runFor(Micros.MINUTE);
  }

  private List<TestDevice> getEnds(String link) {
    return Stream.of(link.split("-", -1)).map(this::getDevice).toList();
  }

  private TestDevice[] getDevices(List<String> deviceIds) {
    return deviceIds.stream().map(this::getDevice).toArray(TestDevice[]::new);
  }

  private static Stream<String> splitWords(String words) {
    return Stream.of(words.split(" ", -1));
  }

  private DeviceSettings createSettings(RadioProfile radio) {
    Map<String, Double> overrides =
        Map.of(Routing.ROUTINE_SPEND.key(), Math.min(16.0, copyLimit - 2));
    return new DeviceSettings(
        radio,
        copyLimit,
        copyLimit,
        DeviceSettings.DEFAULT.cacheBytes(),
        FileScale.NONE,
        new Policies(Policies.OWN, Policies.OWN, Policies.OWN, Policies.OWN, overrides));
  }
}
