package org.vikela.cli.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a destination hold notes back until their predecessors expire. In each cycle the sender
 * meets a device with no other contact, then a courier, who meets the destination. With a copy
 * limit of 2, spray-and-wait gives a note's only spare token to whichever comes first, so about
 * half of the sender's notes never arrive. With two machines, the second has only the destination.
 */
record DeadEndScenario(RunPlan plan) implements ContactScenario {
  private static final List<String> PAIRS =
      List.of("sender,dead-end", "sender,courier", "courier,destination");
  private static final int CONTACT_INTERVAL_SECONDS = 60;
  private static final int CONTACT_SECONDS = 40;

  @Override
  public List<String> listDevices() {
    return List.of("sender", "destination", "courier", "dead-end");
  }

  @Override
  public void writeFiles(Path directory) throws IOException {
    plan.writeSettings(directory, "spray-and-wait");

    List<String> devices = new ArrayList<>(List.of("device_id,village,role"));
    for (String device : listDevices()) {
      devices.add(device + (device.equals("destination") ? ",town" : ",hamlet") + ",worker");
    }
    Files.write(directory.resolve("devices.csv"), devices);

    List<String> contacts = new ArrayList<>(List.of("start_s,end_s,device_a,device_b"));
    for (int index = 0; index < plan.getDurationSeconds() / CONTACT_INTERVAL_SECONDS; index++) {
      int start = index * CONTACT_INTERVAL_SECONDS;
      contacts.add(start + "," + (start + CONTACT_SECONDS) + "," + PAIRS.get(index % PAIRS.size()));
    }
    Files.write(directory.resolve("contacts.csv"), contacts);
  }
}
