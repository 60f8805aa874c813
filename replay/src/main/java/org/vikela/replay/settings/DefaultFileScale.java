package org.vikela.replay.settings;

import org.vikela.scenario.Scenario;

/** Chooses the file scale of a run that states none. */
public final class DefaultFileScale {
  private static final int MAX_FILE_SCALE = 1 << 20;

  private DefaultFileScale() {}

  /**
   * Returns the smallest power of two at which every device's cache, as full as the catalog can
   * make it, fits in {@code availableBytes} in total.
   */
  public static int compute(Scenario scenario, RunSettings settings, long availableBytes) {
    double catalogBytes =
        scenario.fileSizes().values().stream().mapToDouble(Long::doubleValue).sum();
    double requiredBytes =
        scenario.devices().stream()
            .mapToDouble(
                spec ->
                    Math.min(catalogBytes, (double) settings.getDeviceSettings(spec).cacheBytes()))
            .sum();
    int fileScale = 1;
    while (fileScale < MAX_FILE_SCALE && requiredBytes / fileScale > availableBytes) {
      fileScale *= 2;
    }
    return fileScale;
  }
}
