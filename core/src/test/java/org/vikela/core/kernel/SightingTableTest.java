package org.vikela.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SightingTableTest {
  private final SightingTable<String> table = new SightingTable<>();

  @Test
  void replacementKeepsTheInsertionOrder() {
    table.putEntry(7, 10, "first");
    table.putEntry(3, 20, "second");
    table.putEntry(7, 30, "replaced");

    assertThat(table.getValues()).containsExactly("replaced", "second");
    assertThat(table.listValuesSince(30)).containsExactly("replaced");
  }

  @Test
  void entriesAreFoundAfterGrowthAndRemoval() {
    for (int count = 0; count < 1_000; count++) {
      table.putEntry(256 * count, count % 2, "value " + count);
    }

    table.removeEntriesBefore(1, value -> true);

    for (int count = 0; count < 1_000; count++) {
      assertThat(table.findValue(256 * count)).isEqualTo(count % 2 == 0 ? null : "value " + count);
    }
  }

  @Test
  void removalNeedsBothAnEarlierTimeAndTheFilter() {
    for (int index = 0; index < 5; index++) {
      table.putEntry(index, 10L * index, "value " + index);
    }

    table.removeEntriesBefore(30, value -> !value.equals("value 1"));

    assertThat(table.getValues()).containsExactly("value 1", "value 3", "value 4");
    assertThat(table.findValue(2)).isNull();
    assertThat(table.findTimeMicros(2)).isEqualTo(Long.MIN_VALUE);
    assertThat(table.findTimeMicros(4)).isEqualTo(40);
  }
}
