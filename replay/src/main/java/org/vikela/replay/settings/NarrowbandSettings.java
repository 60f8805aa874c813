package org.vikela.replay.settings;

import org.vikela.core.platform.ModemProfile;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioException;

/** The {@code narrowband.*} settings, which all modems of a run share. */
public record NarrowbandSettings(double dutyCycle, int frameBytes, int preambleBytes) {
  /**
   * The time from a frame's end until its receiver's host has it. It is also the lookahead between
   * encounters: a frame that starts now changes nothing elsewhere for this long.
   */
  public static final long LATENCY_MICROS = 50_000;

  private static final double DEFAULT_DUTY_CYCLE = 0.1;
  private static final int DEFAULT_FRAME_BYTES = 254;
  private static final int DEFAULT_PREAMBLE_BYTES = 20;
  private static final int MAX_BYTES = 2_000;

  static NarrowbandSettings readSettings(SettingValues values) {
    return new NarrowbandSettings(
        values.readNumber("narrowband.duty_cycle", DEFAULT_DUTY_CYCLE, 0, 1),
        (int)
            values.readInteger(
                "narrowband.frame_bytes",
                DEFAULT_FRAME_BYTES,
                ModemProfile.MIN_CAPACITY_BYTES,
                MAX_BYTES),
        (int)
            values.readInteger("narrowband.preamble_bytes", DEFAULT_PREAMBLE_BYTES, 0, MAX_BYTES));
  }

  /**
   * Returns the profile of a modem on {@code channel}.
   *
   * @throws ScenarioException if the duty cycle leaves too little airtime at {@code bitsPerSecond}
   */
  public ModemProfile createProfile(String channel, long bitsPerSecond) {
    long preambleBits = (long) Byte.SIZE * preambleBytes;
    try {
      return new ModemProfile(
          1,
          frameBytes,
          (double) bitsPerSecond,
          (preambleBits * Micros.PER_SECOND + bitsPerSecond - 1) / bitsPerSecond,
          dutyCycle);
    } catch (IllegalArgumentException e) {
      throw new ScenarioException(
          "links.csv",
          "narrowband.duty_cycle is too low for channel '%s' at %d bit/s: %s"
              .formatted(channel, bitsPerSecond, e.getMessage()));
    }
  }
}
