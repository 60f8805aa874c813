package org.vikela.replay.handset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTableTest {
  private static final HexFormat HEX = HexFormat.of();

  private final MemoryTable table = new MemoryTable();

  @Test
  void scanOrdersKeysOfEveryLengthAsUnsignedBytes() {
    List<String> sortedKeys =
        List.of(
            "",
            "00",
            "0000000000000000",
            "7f00000000000000",
            "7f0000000000000001",
            "8000000000000000",
            "ff");
    sortedKeys.forEach(key -> table.replaceRow(HEX.parseHex(key), new byte[0]));

    List<String> scannedKeys = new ArrayList<>();
    table.scanRows((key, value) -> scannedKeys.add(HEX.formatHex(key)));

    assertThat(scannedKeys).isEqualTo(sortedKeys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"01", "0102030405060708"})
  void deletionReturnsThePreviousValueAndDoesNotChangeASnapshot(String hexKey) {
    table.replaceRow(HEX.parseHex(hexKey), new byte[] {7});
    MemoryTable snapshot = table.takeSnapshot();

    assertThat(table.replaceRow(HEX.parseHex(hexKey), null)).containsExactly(7);
    assertThat(table.getRow(HEX.parseHex(hexKey))).isNull();
    assertThat(snapshot.getRow(HEX.parseHex(hexKey))).containsExactly(7);
  }
}
