package org.vikela.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.node.client.Ledger.Status;
import org.vikela.runtime.http.Json;

class LedgerTest {
  private static final CursorOwner OWNER = new CursorOwner("forwarder", "programme", "clinic");

  @TempDir Path directory;

  @Test
  void bytesWrittenForAPostDoNotGrowWithTheLedger() throws Exception {
    Path file = directory.resolve("cursor");
    int postCount = 20_000;
    long writtenBytes = 0;
    try (Ledger ledger = new Ledger(file)) {
      ledger.openForWriting(OWNER);
      BasicFileAttributes before = Files.readAttributes(file, BasicFileAttributes.class);
      for (int sequence = 0; sequence < postCount; sequence++) {
        for (Status status :
            new Status[] {Status.ATTEMPTED, Status.REFUSED, Status.ATTEMPTED, Status.ACCEPTED}) {
          ledger.putStatus(createPost(sequence), status);
          BasicFileAttributes after = Files.readAttributes(file, BasicFileAttributes.class);
          writtenBytes += after.size() - (after.size() > before.size() ? before.size() : 0);
          before = after;
        }
      }
    }

    assertThat(writtenBytes / postCount).isBetween(400L, 1_500L);
    try (Ledger reopened = new Ledger(file)) {
      assertThat(reopened.getRow(createPost(0)).status()).isEqualTo(Status.ACCEPTED);
    }
  }

  @Test
  void fileThatIsCutAtAnyByteHasAnEarlierState() throws Exception {
    Path file = directory.resolve("cursor");
    int startLength;
    try (Ledger ledger = new Ledger(file)) {
      ledger.openForWriting(OWNER);
      ledger.putStatus(createPost(1), Status.ATTEMPTED);
      startLength = (int) Files.size(file);
      ledger.putStatus(createPost(1), Status.ACCEPTED);
    }
    byte[] content = Files.readAllBytes(file);

    for (int length = startLength; length < content.length - 1; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      try (Ledger ledger = new Ledger(file)) {
        assertThat(ledger.findOwner()).isEqualTo(OWNER);
        assertThat(ledger.getRow(createPost(1)).status()).isEqualTo(Status.ATTEMPTED);
      }
    }
  }

  @Test
  void rowIsReadFromTheFileAndNotFromTheHeap() throws Exception {
    Path file = directory.resolve("cursor");
    try (Ledger ledger = new Ledger(file)) {
      ledger.openForWriting(OWNER);
      ledger.putStatus(createPost(1), Status.REFUSED);

      Files.writeString(file, Files.readString(file).replace("REFUSED", "SKIPPED"));

      assertThat(ledger.getRow(createPost(1)).status()).isEqualTo(Status.SKIPPED);
    }
  }

  @Test
  void ledgerEqualsAMapThroughGrowthCompactionAndTornLines() throws Exception {
    Path file = directory.resolve("cursor");
    Random random = new Random(1);
    Map<Integer, Status> expected = new HashMap<>();
    for (int round = 0; round < 4; round++) {
      try (Ledger ledger = new Ledger(file)) {
        ledger.openForWriting(OWNER);
        for (int count = 0; count < 8_000; count++) {
          int sequence = random.nextInt(3_000);
          assertThat(ledger.getRow(createPost(sequence)).status())
              .isEqualTo(expected.getOrDefault(sequence, Status.UNSENT));
          expected.put(sequence, Status.values()[random.nextInt(Status.values().length)]);
          ledger.putStatus(createPost(sequence), expected.get(sequence));
        }
      }
      Files.writeString(file, "{\"post\":" + " ".repeat(round * 300), StandardOpenOption.APPEND);
    }

    assertThat(directory.toFile().list()).containsExactly("cursor");
  }

  private static Post createPost(int sequence) {
    JsonNode entry =
        Json.createObject()
            .put("sender", "amina")
            .put("incarnation", 1)
            .put("epoch", 7)
            .put("destination", "clinic")
            .put("sequence", sequence);
    return Post.ofNote(OWNER.addDeviceFields(entry));
  }
}
