package org.vikela.scenario.generate;

import java.util.List;
import java.util.Locale;

/** The reference workloads. */
public enum Preset {
  TINY(2, 24, 6, 7, 2, 16, 3),
  CLINIC(5, 375, 75, 21, 7, 200, 7),
  /** Also releases a 200 MB video at the first market. */
  MARKET(10, 480, 150, 6, 1, 400, 3),
  WARD(10, 750, 150, 21, 7, 400, 7),
  DISTRICT(40, 3_000, 600, 21, 7, 400, 7),
  PROVINCE(400, 30_000, 1_000, 21, 7, 400, 7),
  NATION(1_320, 100_000, 1_500, 14, 7, 400, 4);

  final int villageCount;
  final int deviceCount;
  final int titleCount;
  final int dayCount;
  final int warmupDayCount;
  final int marketSize;
  final int routineTtlDays;

  Preset(
      int villageCount,
      int deviceCount,
      int titleCount,
      int dayCount,
      int warmupDayCount,
      int marketSize,
      int routineTtlDays) {
    this.villageCount = villageCount;
    this.deviceCount = deviceCount;
    this.titleCount = titleCount;
    this.dayCount = dayCount;
    this.warmupDayCount = warmupDayCount;
    this.marketSize = marketSize;
    this.routineTtlDays = routineTtlDays;
  }

  /** Returns the preset called {@code name}, or throws {@link IllegalArgumentException}. */
  public static Preset parseName(String name) {
    return Parameter.parseChoice("preset", name, List.of(values()));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
