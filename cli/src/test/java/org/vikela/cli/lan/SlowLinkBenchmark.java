package org.vikela.cli.lan;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.vikela.core.message.api.Priority;

/**
 * Runs two scenarios on real nodes and in {@code simulate}, at each rate in bytes a second that is
 * given as an argument: a backlog of notes in one short contact, and urgent notes behind a file.
 * The simulation uses the profile {@code ideal}, whose dials are as quick as a LAN's.
 */
public final class SlowLinkBenchmark {
  private static final int CONTACT_SECONDS = 20;
  private static final int URGENT_NOTE_COUNT = 50;
  private static final int FILE_SECONDS = 200;
  private static final int CONTACT_START_SECONDS = 36_000;

  private SlowLinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    for (String argument : arguments) {
      measureBacklog(Integer.parseInt(argument));
      measureUrgentNotesBehindFile(Integer.parseInt(argument));
    }
  }

  private static void measureBacklog(int bytesPerSecond) throws Exception {
    String name = "backlog at " + bytesPerSecond;
    int noteCount = 20 + bytesPerSecond * CONTACT_SECONDS / Fleet.NOTE_BYTES;
    try (Fleet fleet = new Fleet(2)) {
      NodeProcess sender = fleet.getNodes().get(0);
      NodeProcess receiver = fleet.getNodes().get(1);
      LinkRelay relay = fleet.addRelay(sender, receiver, bytesPerSecond);
      fleet.startNodes();
      for (int index = 0; index < noteCount; index++) {
        sender.sendNote(receiver, Fleet.NOTE_BYTES, Priority.ROUTINE);
      }
      relay.startContact();
      Thread.sleep(CONTACT_SECONDS * 1000);
      relay.endContact();
      double capacityBytes =
          bytesPerSecond * Fleet.getSecondsSince(relay.getFirstConnectionNanos());
      double realCount = receiver.getInboxCount();
      Path scenario =
          writeScenario(
              fleet, bytesPerSecond, CONTACT_SECONDS, formatNote(1, "routine").repeat(noteCount));
      long simulatedCount =
          simulateWaits(fleet, scenario).stream().filter(Double::isFinite).count();
      Fleet.printFigure(name, "real_notes", realCount);
      Fleet.printFigure(name, "real_over_capacity", realCount * Fleet.NOTE_BYTES / capacityBytes);
      Fleet.printFigure(name, "real_over_simulated", realCount / simulatedCount);
    }
  }

  private static void measureUrgentNotesBehindFile(int bytesPerSecond) throws Exception {
    String name = "behind a file at " + bytesPerSecond;
    int fileBytes = Math.min(200_000_000, bytesPerSecond * FILE_SECONDS);
    try (Fleet fleet = new Fleet(2)) {
      NodeProcess sender = fleet.getNodes().get(0);
      NodeProcess receiver = fleet.getNodes().get(1);
      LinkRelay relay = fleet.addRelay(sender, receiver, bytesPerSecond);
      fleet.startNodes();
      String filePath = sender.publishFile(fileBytes);
      receiver.requestFile(filePath);
      relay.startContact();
      long startNanos = System.nanoTime();
      Thread.sleep(5_000);
      Random random = new Random(bytesPerSecond);
      List<Double> waits = new ArrayList<>();
      StringBuilder notes = new StringBuilder();
      for (int index = 0; index < URGENT_NOTE_COUNT; index++) {
        Thread.sleep(random.nextInt(1_000));
        notes.append(
            formatNote(CONTACT_START_SECONDS + Fleet.getSecondsSince(startNanos), "urgent"));
        waits.add(sender.timeUrgentNote(receiver));
      }
      Fleet.printFigure(
          name,
          "real_file_bytes",
          receiver.getJson(filePath).required("received_bytes").asDouble());
      Fleet.printPercentiles(name, "real_wait_s", waits);
      Path scenario =
          writeScenario(
              fleet,
              bytesPerSecond,
              (int) Fleet.getSecondsSince(startNanos) + 60,
              notes.toString());
      Files.writeString(
          scenario.resolve("files.csv"),
          "time_s,file_id,publisher,size_bytes\n1,video,a," + fileBytes);
      Files.writeString(
          scenario.resolve("requests.csv"), "time_s,device_id,file_id,ttl_s\n2,b,video,86400");
      Fleet.printPercentiles(name, "simulated_wait_s", simulateWaits(fleet, scenario));
    }
  }

  private static String formatNote(double timeSeconds, String priority) {
    return timeSeconds + ",a,b," + Fleet.NOTE_BYTES + "," + priority + ",86400\n";
  }

  private static Path writeScenario(
      Fleet fleet, int bytesPerSecond, int contactSeconds, String notes) throws Exception {
    Path scenario = Files.createDirectory(fleet.getDirectory().resolve("scenario"));
    Files.writeString(scenario.resolve("scenario.toml"), "duration_s = 40000\nwarmup_s = 0\n");
    Files.writeString(
        scenario.resolve("devices.csv"), "device_id,village,role\na,v,worker\nb,v,worker\n");
    Files.writeString(
        scenario.resolve("contacts.csv"),
        "start_s,end_s,device_a,device_b,bytes_per_s\n%d,%d,a,b,%d\n"
            .formatted(
                CONTACT_START_SECONDS, CONTACT_START_SECONDS + contactSeconds, bytesPerSecond));
    Files.writeString(
        scenario.resolve("notes.csv"),
        "time_s,sender,destination,size_bytes,priority,ttl_s\n" + notes);
    return scenario;
  }

  /** Returns each note's seconds from saved to shown, which are infinite if it was not shown. */
  private static List<Double> simulateWaits(Fleet fleet, Path scenario) throws Exception {
    fleet.runCommand(
        "simulate "
            + scenario.getFileName()
            + " --output run --file-scale 1 --set radio.profile=ideal");
    return Files.readAllLines(fleet.getDirectory().resolve("run/note_results.csv")).stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .map(
            row ->
                row[3].isEmpty()
                    ? Double.POSITIVE_INFINITY
                    : Double.parseDouble(row[3]) - Double.parseDouble(row[2]))
        .toList();
  }
}
