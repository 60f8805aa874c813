package org.vikela.cli.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Contacts with no traffic of their own. In each cycle every device meets its village's hub and a
 * neighbor, and a courier meets all hubs. The middle third of the load is a market. After the load,
 * each cycle has a short market, so any sender meets any destination and progress can be required.
 * The tail has no contacts. Clocks have no drift or offset, so the timestamps of two devices are
 * comparable.
 */
final class FaultScenario implements ContactScenario {
  /** Has no contacts, so its notes and requests must be reported as expired. */
  static final String ISOLATED_DEVICE = "isolated";

  private static final int CYCLE_SECONDS = 600;
  private static final int MIN_CONTACT_SECONDS = 20;
  private static final int MAX_CONTACT_SECONDS = 90;
  private static final int MAX_ARRIVAL_SECONDS = 60;

  /** Slow enough that a large title needs several contacts. */
  private static final int CONTACT_BYTES_PER_SECOND = 100_000;

  private final RunPlan plan;

  FaultScenario(RunPlan plan) {
    this.plan = plan;
  }

  /** Returns the hubs first, then the couriers, so that a skewed choice favors them. */
  @Override
  public List<String> listDevices() {
    List<String> devices = new ArrayList<>();
    for (int member = 0; member < plan.villageSize; member++) {
      for (int village = 0; village < plan.villageCount; village++) {
        devices.add(formatDeviceId(village, member));
      }
    }
    devices.add(ISOLATED_DEVICE);
    return devices;
  }

  @Override
  public void writeFiles(Path directory) throws IOException {
    int loadEnd = plan.loadSeconds * plan.speed;
    int recoveryEnd = loadEnd + plan.recoverySeconds * plan.speed;
    Random random = new Random(plan.seed);
    plan.writeSettings(directory, "vikela");
    List<String> devices = new ArrayList<>(List.of("device_id,village,role"));
    for (String device : listDevices()) {
      String village = device.equals(ISOLATED_DEVICE) ? "v0" : device.split("-")[0];
      devices.add(device + "," + village + ",worker");
    }
    Files.write(directory.resolve("devices.csv"), devices);

    List<String> contacts = new ArrayList<>(List.of("start_s,end_s,device_a,device_b,bytes_per_s"));
    List<String> gatherings = new ArrayList<>(List.of("start_s,end_s,device_id,place"));
    gatherings.addAll(createMarketRows(loadEnd / 3, 2 * loadEnd / 3, random));
    for (int start = 0; start + CYCLE_SECONDS <= recoveryEnd; start += CYCLE_SECONDS) {
      for (int village = 0; village < plan.villageCount; village++) {
        contacts.addAll(createContactRows(village, start, random));
      }
      if (start >= loadEnd) {
        gatherings.addAll(createMarketRows(start, start + CYCLE_SECONDS / 2, random));
      }
    }
    Files.write(directory.resolve("contacts.csv"), contacts);
    Files.write(directory.resolve("gatherings.csv"), gatherings);
  }

  private List<String> createContactRows(int village, int cycleStart, Random random) {
    List<String> pairs = new ArrayList<>();
    for (int member = 1; member < plan.villageSize; member++) {
      int neighbor = (member + random.nextInt(1, plan.villageSize)) % plan.villageSize;
      pairs.add(formatDeviceId(village, member) + "," + formatDeviceId(village, 0));
      pairs.add(formatDeviceId(village, member) + "," + formatDeviceId(village, neighbor));
    }
    for (int other = 0; other < plan.villageCount; other++) {
      pairs.add(formatDeviceId(village, 1) + "," + formatDeviceId(other, 0));
    }
    List<String> rows = new ArrayList<>();
    for (String pair : pairs) {
      int start = cycleStart + random.nextInt(CYCLE_SECONDS - MAX_CONTACT_SECONDS);
      int end = start + random.nextInt(MIN_CONTACT_SECONDS, MAX_CONTACT_SECONDS);
      rows.add(start + "," + end + "," + pair + "," + CONTACT_BYTES_PER_SECOND);
    }
    return rows;
  }

  private List<String> createMarketRows(int start, int end, Random random) {
    return listDevices().stream()
        .filter(device -> !device.equals(ISOLATED_DEVICE))
        .map(
            device ->
                "%d,%d,%s,market"
                    .formatted(start + random.nextInt(MAX_ARRIVAL_SECONDS), end, device))
        .toList();
  }

  private static String formatDeviceId(int village, int member) {
    return "v" + village + "-" + member;
  }
}
