package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.node.client.DeviceClient;
import org.vikela.replay.cluster.launcher.ClusterFile;

/** The demo, used by following what it prints. */
@Paced
class DemoIT {
  @TempDir Path directory;

  @Test
  void printedCurlCommandSendsNoteAcrossCarrier() throws IOException {
    try (ClusterProcess demo = new ClusterProcess(directory, "demo --speed 120")) {
      demo.createPoller().until(() -> demo.readLog().contains("saved an urgent note"));
      Path outputDirectory = Path.of(demo.findInLog("--cluster (\\S+)"));
      ClusterFile cluster = ClusterFile.read(outputDirectory.resolve("cluster.json"));

      Process curl = new ProcessBuilder("sh", "-c", demo.findInLog("(curl .*)")).start();
      String reply = new String(curl.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      String messageId = new ObjectMapper().readTree(reply).required("message_id").asText();

      DeviceClient sender = cluster.getDevice("worker-1").createClient();
      demo.createPoller()
          .until(
              () -> sender.getJson("/v1/messages/" + messageId).path("state").asText(),
              "delivered"::equals);
      assertThat(
              cluster
                  .getDevice("clinic")
                  .createClient()
                  .getJson("/v1/inbox")
                  .findValuesAsText("message_id"))
          .contains(messageId);
      demo.createPoller().until(() -> demo.readLog().contains("sees the state: delivered"));
      assertThat(demo.readLog()).containsPattern("courier-. took a copy");
      assertThat(demo.readLog())
          .containsSubsequence("took a copy", "shows it", "receipt from clinic", "sees the state");
      assertThat(
              Pattern.compile("(?m)^  [\\d:]{8} ")
                  .matcher(demo.readLog())
                  .results()
                  .map(MatchResult::group))
          .hasSizeGreaterThanOrEqualTo(6)
          .isSorted();
      JsonNode view =
          new DeviceClient(URI.create(demo.findInLog("Live view +(\\S+)")), "none")
              .getJson("/state");
      assertThat(view.path("devices").size()).isEqualTo(24);
      assertThat(view.findValuesAsText("text")).contains("clinic shows it in the inbox");

      demo.stopLauncher("TERM");
      assertThat(outputDirectory).doesNotExist();
    }
  }

  /**
   * The demo sends its referral by HTTP, which must succeed between virtual seconds 120 and 450,
   * before the second courier leaves the sender. At speed 15 that interval lasts 22 wall seconds.
   */
  @Test
  void referralCrossesTheHubAndItsReceiptReturnsByAnotherPhone() throws IOException {
    try (ClusterProcess demo = new ClusterProcess(directory, "demo --signal --speed 15 --once")) {
      demo.awaitExit(0);

      String carrier = demo.findInLog("hub took a copy from (courier-.)");
      String otherCarrier = carrier.equals("courier-1") ? "courier-2" : "courier-1";
      assertThat(demo.readLog())
          .containsSubsequence(
              carrier + " took a copy from worker",
              "hub took a copy",
              "clinic shows it",
              "hub got the receipt from clinic",
              otherCarrier + " got the receipt from hub",
              "got the receipt from " + otherCarrier,
              "worker-1 sees the state: delivered");
    }
  }
}
