import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.*;
import java.nio.file.*;
import java.util.*;
import org.vikela.core.identity.*;
import org.vikela.core.kernel.*;
import org.vikela.core.message.api.*;
import org.vikela.core.platform.*;
import org.vikela.node.*;
import org.vikela.node.client.*;
import org.vikela.node.http.*;
import org.vikela.node.lan.*;
import org.vikela.node.program.*;
import org.vikela.node.store.*;

/**
 * Writes the content of release-0.3.0.zip with nodes of that release:
 * {@code java -cp 'vikela-0.3.0/lib/*' CaptureRelease030.java OUTPUT_DIRECTORY}.
 */
public class CaptureRelease030 {
  static final InetSocketAddress FREE_PORT = new InetSocketAddress("127.0.0.1", 0);
  static final List<LanNode> RUNNING = new ArrayList<>();
  static Path root;
  static String routing = "vikela";
  static int copyLimit = 16;

  public static void main(String[] arguments) throws Exception {
    root = Path.of(arguments[0]);
    ProgramDirectory.createProgram(root, List.of(
        new Enrolment("amina", "Aïssata Koné", "Ségou", false),
        new Enrolment("juma", "Juma Otieno", "Ségou", false),
        new Enrolment("clinic", "Maseno Clinic", "Maseno", true),
        new Enrolment("baraka", "Baraka", "Maseno", false),
        new Enrolment("zawadi", "Zawadi", "Maseno", false)));

    DeviceClient clinic = startNode("clinic");
    DeviceClient amina = startNode("amina");
    deliverNote(amina, "clinic", "delivered 1");
    String oldChart = publishFile(clinic, "chart.txt", "old chart\n", 10);
    String video = publishFile(clinic, "video.mp4", "frame\n", 500_000);
    fetchFile(amina, oldChart);
    fetchFile(amina, video);
    new InboxReader(clinic, new InboxCursor(root.resolve("clinic.cursor"), 0), entry -> {}).readAvailable();
    stopNodes();
    // A snapshot makes a checkpoint, which moves the rows so far from the log to the database.
    for (String deviceId : List.of("amina", "clinic")) {
      try (SqliteStore store = getDirectory(deviceId).openStore()) {
        store.takeSnapshot(root.resolve("snapshot"));
        DurableFiles.deleteRecursively(root.resolve("snapshot"));
      }
    }

    try (ProgramDirectory program = ProgramDirectory.open(root)) {
      program.enrollDevices(List.of(new Enrolment("neema", "Neema", "Maseno", false)));
      program.revokeDevices(List.of("baraka"));
    }
    clinic = startNode("clinic");
    clinic.uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(root));
    String newChart = publishFile(clinic, "chart.txt&replaces=" + oldChart, "new chart\n", 10);
    String poster = publishFile(clinic, "poster.txt", "poster\n", 100);
    amina = startNode("amina");
    DeviceClient juma = startNode("juma");
    deliverNote(amina, "clinic", "delivered 2");
    deliverNote(clinic, "amina", "answer");
    fetchFile(amina, newChart);
    fetchFile(juma, newChart);
    stopNodes();

    // Zawadi takes the only spare token of the first note, so its successor arrives before it.
    routing = "spray-and-wait";
    copyLimit = 2;
    sendNote(startNode("amina"), "clinic", "pending 1");
    waitForValue(startNode("zawadi"), "/v1/status", "relayed_count", "1");
    stopNodes();
    copyLimit = 16;
    amina = startNode("amina");
    sendNote(amina, "clinic", "held back");
    sendNote(amina, "neema", "relayed");
    waitForValue(startNode("juma"), "/v1/status", "relayed_count", "2");
    stopNodes();
    routing = "vikela";
    startNode("juma");
    waitForValue(startNode("clinic"), "/v1/status", "held_back_count", "1");
    stopNodes();
    amina = startNode("amina");
    amina.sendMessage(new NoteRequest("clinic", "pending 2 ".repeat(200).getBytes(UTF_8),
        Priority.URGENT, 3 * Micros.DAY, "text/plain", "visit-17"));
    amina.putJson("/v1/files/" + poster + "/request", Json.createObject());
    stopNodes();
  }

  static DataDirectory getDirectory(String deviceId) {
    return new DataDirectory(root.resolve("devices").resolve(deviceId));
  }

  static DeviceClient startNode(String deviceId) throws Exception {
    DeviceSettings device = new DeviceSettings(
        LanRadio.createProfile(new RadioProfile.Budget(1e6, Micros.DAY)), 32, copyLimit, 50_000_000, 1,
        new Policies(routing, "always-on", "vikela", "vikela", Map.of()));
    List<InetSocketAddress> peers =
        RUNNING.stream().map(peer -> new InetSocketAddress("127.0.0.1", peer.getPeerPort())).toList();
    LanNode node = LanNode.start(new NodeSettings(getDirectory(deviceId), root.resolve("counters"),
        device, new LanSettings(FREE_PORT, peers), FREE_PORT, null));
    RUNNING.add(node);
    return new DeviceClient(node.getEndpoint().url(), node.getEndpoint().token());
  }

  static void stopNodes() throws Exception {
    Thread.sleep(500);
    RUNNING.forEach(LanNode::close);
    RUNNING.clear();
  }

  static String sendNote(DeviceClient sender, String destination, String text) throws Exception {
    return sender.sendMessage(NoteRequest.of(destination, text.getBytes(UTF_8), Priority.ROUTINE))
        .path("message_id").asText();
  }

  static void deliverNote(DeviceClient sender, String destination, String text) throws Exception {
    waitForValue(sender, "/v1/messages/" + sendNote(sender, destination, text), "state", "delivered");
  }

  static String publishFile(DeviceClient publisher, String query, String line, int lineCount) throws Exception {
    Path file = Files.writeString(root.resolve("upload"), line.repeat(lineCount));
    String sha256 = publisher.uploadFile("POST", "/v1/files?name=" + query, file).path("sha256").asText();
    Files.delete(file);
    return sha256;
  }

  static void fetchFile(DeviceClient client, String sha256) throws Exception {
    client.putJson("/v1/files/" + sha256 + "/request", Json.createObject());
    waitForValue(client, "/v1/files/" + sha256, "state", "complete");
  }

  static void waitForValue(DeviceClient client, String path, String field, String expected) throws Exception {
    for (int attempt = 0; !client.getJson(path).findPath(field).asText().equals(expected); attempt++) {
      if (attempt == 300) {
        throw new IllegalStateException("expected " + field + " " + expected + ": " + client.getJson(path));
      }
      Thread.sleep(100);
    }
  }
}
