package org.vikela.cli.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.RequestSent;

/**
 * Publishes, requests and fetches titles. Every machine derives the same titles from the seed, so a
 * request can precede the publication.
 */
final class FileLoad {
  private static final List<Integer> SIZES_BYTES = List.of(300_000, 5_000_000, 40, 64_513, 900_000);
  private static final int EXPIRING_TITLE_PERIOD = 4;
  private static final long TITLE_TTL_WALL_SECONDS = 15;
  private static final long REQUEST_TTL_WALL_SECONDS = 5;
  private static final double SHORT_TTL_SHARE = 0.3;
  private static final int INTERVAL_MILLIS = 300;

  private record Title(
      String name, String publisher, int sizeBytes, long ttlSeconds, String sha256) {}

  private final LoadContext context;
  private final Map<String, Title> titlesBySha256 = new LinkedHashMap<>();

  FileLoad(LoadContext context) {
    this.context = context;
    List<String> publishers = new ArrayList<>(context.devices());
    publishers.remove(FaultScenario.ISOLATED_DEVICE);
    Random random = new Random(context.plan().seed);
    for (int index = 0; index < context.plan().titleCount; index++) {
      String name = "title-" + index;
      int sizeBytes = SIZES_BYTES.get(index % SIZES_BYTES.size());
      String sha256 = Payloads.computeSha256(Payloads.generateBytes(name, sizeBytes));
      boolean expires = (index + 1) % EXPIRING_TITLE_PERIOD == 0;
      long ttlSeconds = expires ? TITLE_TTL_WALL_SECONDS * context.plan().speed : 0;
      String publisher = publishers.get(random.nextInt(publishers.size()));
      titlesBySha256.put(sha256, new Title(name, publisher, sizeBytes, ttlSeconds, sha256));
    }
  }

  /** Publishes this machine's titles at equal intervals during the load. */
  void publishTitles() throws InterruptedException {
    List<String> savedHashes =
        context.selectEarlierEvents(Event.FileSaved.class).stream()
            .map(Event.FileSaved::sha256)
            .toList();
    long dueMillis = context.getStartMillis();
    for (Title title : titlesBySha256.values()) {
      LoadContext.sleepUntil(dueMillis);
      if (context.client().isLocal(title.publisher()) && !savedHashes.contains(title.sha256())) {
        context.tasks().startTask(() -> publishTitle(title));
      }
      dueMillis += (context.getLoadEndMillis() - context.getStartMillis()) / titlesBySha256.size();
    }
  }

  /** Opens requests during the load, and fetches requested titles, whole or not, until the end. */
  void requestAndFetchTitles() throws InterruptedException {
    Random random = context.createRandom("files");
    List<String> devices = context.listLocalDevices();
    List<RequestSent> requests = new ArrayList<>(context.selectEarlierEvents(RequestSent.class));
    LoadContext.sleepUntil(context.getStartMillis());
    while (true) {
      String device = devices.get(random.nextInt(devices.size()));
      String sha256 = Payloads.chooseSkewed(List.copyOf(titlesBySha256.keySet()), random);
      if (context.isLoadRunning()
          && requests.stream()
              .noneMatch(sent -> sent.device().equals(device) && sent.sha256().equals(sha256))) {
        long ttlSeconds =
            random.nextDouble() < SHORT_TTL_SHARE || device.equals(FaultScenario.ISOLATED_DEVICE)
                ? REQUEST_TTL_WALL_SECONDS * context.plan().speed
                : RunPlan.LONG_TTL_SECONDS;
        RequestSent request =
            new RequestSent(device, sha256, System.currentTimeMillis(), ttlSeconds);
        requests.add(request);
        context.tasks().startTask(() -> requestTitle(request));
      }
      if (!requests.isEmpty()) {
        RequestSent fetched = requests.get(random.nextInt(requests.size()));
        Title title = titlesBySha256.get(fetched.sha256());
        int offset = random.nextBoolean() ? 0 : random.nextInt(title.sizeBytes());
        context.tasks().startTask(() -> fetchContent(fetched.device(), title, offset));
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
  }

  private void publishTitle(Title title) throws IOException, InterruptedException {
    String path =
        "/v1/files?name="
            + title.name()
            + (title.ttlSeconds() == 0 ? "" : "&ttl_s=" + title.ttlSeconds());
    byte[] content = Payloads.generateBytes(title.name(), title.sizeBytes());
    HttpRequest.Builder request =
        RecordingClient.createRequest().POST(HttpRequest.BodyPublishers.ofByteArray(content));
    Event sent = new Event.FileSent(title.sha256(), System.currentTimeMillis(), title.ttlSeconds());
    context.log().appendEvent(sent);
    RecordingClient.Reply reply =
        context.client().retryUntilSuccess(title.publisher(), path, request);
    String returnedSha256 = reply.parseJson().required("sha256").asText();
    context.log().appendEvent(new Event.FileSaved(reply.call(), title.sha256(), returnedSha256));
  }

  private void requestTitle(RequestSent sent) throws IOException, InterruptedException {
    JsonNode body = RecordingClient.MAPPER.createObjectNode().put("ttl_s", sent.ttlSeconds());
    HttpRequest.Builder request = RecordingClient.createJsonRequest("PUT", body);
    String path = "/v1/files/" + sent.sha256() + "/request";
    context.log().appendEvent(sent);
    RecordingClient.Reply reply = context.client().retryUntilSuccess(sent.device(), path, request);
    context.log().appendEvent(new Event.RequestSaved(reply.call(), sent));
  }

  private void fetchContent(String device, Title title, int offset)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = RecordingClient.createRequest();
    if (offset > 0) {
      request.header("Range", "bytes=" + offset + "-");
    }
    RecordingClient.Reply reply =
        context.client().sendRequest(device, "/v1/files/" + title.sha256() + "/content", request);
    byte[] content = Payloads.generateBytes(title.name(), title.sizeBytes());
    String expected = Payloads.computeSha256(Arrays.copyOfRange(content, offset, content.length));
    String received = Payloads.computeSha256(reply.body());
    Event read =
        new Event.ContentRead(reply.call(), title.sha256(), reply.status(), expected, received);
    context.log().appendEvent(read);
  }
}
