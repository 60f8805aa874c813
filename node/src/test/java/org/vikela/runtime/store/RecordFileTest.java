package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  private final FaultyDisk disk = new FaultyDisk(1);
  private final Random random = new Random(1);
  @TempDir Path directory;

  @Test
  void recordsOfSeveralProcessesSpanSeveralReadWindows() {
    List<byte[]> records = createRecords(200, 5_001);
    openFile().appendRecords(records.subList(0, 120));
    openFile().appendRecords(records.subList(120, 200));

    assertThat(readRecords()).containsExactlyElementsOf(records);
  }

  @Test
  void flippedBitCostsOnlyItsRecord() throws IOException {
    List<byte[]> records = createRecords(3, 20);
    openFile().appendRecords(records);
    byte[] intact = Files.readAllBytes(directory.resolve("records"));

    for (int offset = 28; offset < 56; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 4;
      Files.write(directory.resolve("records"), damaged);
      assertThat(readRecords()).containsExactly(records.get(0), records.get(2));
    }
  }

  @Test
  void fullDiskTakesRecordsUpToTheReserveAndTheRestOnceThereIsSpace() {
    List<byte[]> records = createRecords(400, 250);
    RecordFile file = openFile();
    file.reserveSpace();
    disk.setUsableBytes(0);

    assertThat(file.appendRecords(records.subList(0, 100))).isTrue();
    assertThat(file.appendRecords(records.subList(100, 400))).isFalse();
    disk.setUsableBytes(1 << 20);
    assertThat(file.appendRecords(records.subList(100, 400))).isTrue();

    assertThat(readRecords()).containsExactlyElementsOf(records);
  }

  private RecordFile openFile() {
    return new RecordFile(disk, directory.resolve("records"));
  }

  private List<byte[]> readRecords() {
    List<byte[]> records = new ArrayList<>();
    openFile().scanRecords(records::add);
    return records;
  }

  private List<byte[]> createRecords(int recordCount, int recordBytes) {
    List<byte[]> records = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      records.add(new byte[recordBytes]);
      random.nextBytes(records.get(index));
    }
    return records;
  }
}
