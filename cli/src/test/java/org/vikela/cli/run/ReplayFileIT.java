package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.node.client.ApiException;

/** An unscaled file, three times a device's heap, crosses a carrier in short contacts. */
class ReplayFileIT {
  private static final int MEGABYTE = 1_000_000;
  private static final int FILE_MEGABYTES = 200;

  @TempDir Path directory;

  @Test
  @Paced
  void largeFileArrivesIntactThroughKills() throws IOException {
    Path original = writeRandomFile();
    ClusterProcess.writeCarrierScenario(directory.resolve("line"), 100_000);
    try (ClusterProcess run =
        new ClusterProcess(directory, "replay line --output run --speed 100 --file-scale 1")) {
      long senderPid = run.awaitClusterFile().getDevice("sender").pid();
      assertThat(ProcessHandle.of(senderPid).orElseThrow().info().arguments().orElseThrow())
          .contains("-Xmx64m");
      String path =
          "/v1/files/"
              + run.createClient("sender")
                  .uploadFile("POST", "/v1/files?name=video", original)
                  .path("sha256")
                  .asText();
      run.createClient("clinic").putJson(path + "/request", JsonNodeFactory.instance.objectNode());

      for (List<String> hop : List.of(List.of("sender", "carrier"), List.of("carrier", "clinic"))) {
        JsonNode partial =
            run.createPoller()
                .until(
                    () -> run.createClient(hop.get(1)).getJson(path),
                    file -> file.path("received_bytes").asLong() > 0);
        assertThat(partial.path("received_bytes").asLong()).isLessThan(Files.size(original));
        assertThatThrownBy(
                () ->
                    run.createClient("clinic")
                        .downloadTo(path + "/content", OutputStream.nullOutputStream()))
            .isInstanceOfSatisfying(
                ApiException.class, refusal -> assertThat(refusal.getStatus()).isEqualTo(409));
        run.killDevice(hop.get(0));
        run.killDevice(hop.get(1));
      }

      run.createPoller()
          .until(
              () -> run.createClient("clinic").getJson(path).path("state").asText(),
              "complete"::equals);
      Path received = directory.resolve("received");
      try (OutputStream output = Files.newOutputStream(received)) {
        run.createClient("clinic").downloadTo(path + "/content", output);
      }
      assertThat(Files.mismatch(original, received)).isEqualTo(-1);
    }
  }

  private Path writeRandomFile() throws IOException {
    Path file = directory.resolve("original");
    SplittableRandom random = new SplittableRandom(1);
    byte[] block = new byte[MEGABYTE];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int index = 0; index < FILE_MEGABYTES; index++) {
        random.nextBytes(block);
        output.write(block);
      }
    }
    return file;
  }
}
