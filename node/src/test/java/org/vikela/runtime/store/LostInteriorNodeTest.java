package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;
import org.vikela.runtime.store.port.FilePort;

/**
 * A repair that has lost both copies of an interior node searches the free sectors for its leaves.
 * The deletion of a note requires an erasure, which leaves no old leaf there.
 */
class LostInteriorNodeTest {
  private static final int ROW_COUNT = 3_000;

  @TempDir Path parent;

  private final Set<StoreKey> deletedKeys = new TreeSet<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void erasedRowsStayDeleted(int seed) throws IOException {
    deleteRows(new Random(seed), true);

    assertThat(listRevivedKeys()).isEmpty();
  }

  @Test
  void rowsThatWereDeletedSinceTheLastErasureCanReturnWithAnUnknownLoss() throws IOException {
    deleteRows(new Random(1), false);

    assertThat(listRevivedKeys()).isNotEmpty();
  }

  /** Deletes runs of rows that fill whole leaves, with a checkpoint after each. */
  private void deleteRows(Random random, boolean requiresErasure) throws IOException {
    try (SqliteStore store = new FaultyDisk(1).openStore(parent.resolve("template"))) {
      byte[] value = new byte[3_000];
      Arrays.fill(value, (byte) 1);
      for (int firstKey = 0; firstKey < ROW_COUNT; firstKey += 100) {
        store.commit(new WriteBatch(createWrites(firstKey, 100, value), List.of()));
      }
      store.checkpointLog();
      for (int count = 0; count < 4; count++) {
        List<WriteBatch.Write> writes = createWrites(random.nextInt(ROW_COUNT - 60), 60, null);
        writes.forEach(write -> deletedKeys.add(new StoreKey(write.table().id(), write.key())));
        store.commit(new WriteBatch(writes, List.of(), requiresErasure));
        store.checkpointLog();
      }
    }
  }

  /** Destroys each interior node in its own copy of the store. */
  private Set<StoreKey> listRevivedKeys() throws IOException {
    Set<StoreKey> revivedKeys = new TreeSet<>();
    List<NodePointer> nodes = DatabaseLayout.read(parent.resolve("template")).interiorNodes();
    assertThat(nodes).hasSizeGreaterThan(1);
    for (NodePointer node : nodes) {
      Path directory = parent.resolve("store");
      TestFiles.copyDirectory(parent.resolve("template"), directory);
      try (FilePort.Handle file =
          new SystemFiles().openFile(directory.resolve(Database.FILE_NAME), true)) {
        file.writeBytes(node.getOffset(), new byte[node.sectorCount() * FilePort.SECTOR_BYTES]);
      }
      try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
        assertThat(StoreModel.listDamage(store)).contains(StoreDamage.UNKNOWN_ROWS);
        Set<StoreKey> keys = StoreModel.readRows(store).keySet();
        assertThat(keys.stream().filter(key -> !deletedKeys.contains(key)))
            .as("the rows that were not deleted")
            .hasSize(ROW_COUNT - deletedKeys.size());
        keys.stream().filter(deletedKeys::contains).forEach(revivedKeys::add);
      }
    }
    return revivedKeys;
  }

  private static List<WriteBatch.Write> createWrites(int firstKey, int count, byte[] value) {
    return IntStream.range(firstKey, firstKey + count)
        .mapToObj(key -> StoreModel.createWrite(key, value))
        .toList();
  }
}
