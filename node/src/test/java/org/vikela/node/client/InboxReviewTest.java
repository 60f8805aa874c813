package org.vikela.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.runtime.http.Json;

class InboxReviewTest {
  private static final String PAGE =
      """
      {"entries": [
        {"index": 1, "device_epoch": 7, "forwarded": true, "attachments": [{"added": true}]},
        {"index": 2, "device_epoch": 7, "forwarded": true, "attachments": [{"added": true}]}]}""";

  @RegisterExtension final MockServer device = new MockServer();

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void addedFileOfAnEntryBeforeTheInitialIndexIsSkipped(
      boolean fileHasWindow, boolean hasNewWithdrawal, @TempDir Path directory) throws Exception {
    Path file = directory.resolve("cursor");
    InboxCursor initial = new InboxCursor(file, 1);
    initial.markHandled(new Position(1, 7));
    initial.bindDevice("programme", "clinic");
    if (!fileHasWindow) {
      ObjectNode stored = (ObjectNode) Json.MAPPER.readTree(file.toFile());
      stored.remove("window");
      Json.MAPPER.writeValue(file.toFile(), stored);
    }
    InboxCursor cursor = new InboxCursor(file, 0);
    cursor.moveTo(new Position(2, 7));
    device.responder = call -> new MockServer.Answer(200, Map.of(), PAGE);
    Retrier retrier = new Retrier(Duration.ofMillis(1), line -> {});
    List<Long> reviewedIndexes = new ArrayList<>();
    InboxReview review =
        new InboxReview(
            new DeviceInbox(new DeviceClient(device.getUrl(), "unused"), cursor, retrier),
            cursor,
            hasNewWithdrawal ? Set.of("form") : Set.of(),
            1,
            entry -> reviewedIndexes.add(Position.of(entry).index()),
            entry -> {},
            entry -> {});

    boolean finished = false;
    while (!finished) {
      finished = review.runSlice();
    }

    assertThat(reviewedIndexes).containsExactly(2L);
  }
}
