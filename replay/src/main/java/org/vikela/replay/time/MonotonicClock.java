package org.vikela.replay.time;

/** The clock that a device reads from one boot to the next: its oscillator minus an origin. */
public record MonotonicClock(HardwareClock hardware, long originMicros) {
  public long toMonotonicMicros(long trueMicros) {
    return hardware.toHardwareMicros(trueMicros) - originMicros;
  }

  /** Returns the first true time with a reading of {@code monotonicMicros} or more, or never. */
  public long toTrueMicros(long monotonicMicros) {
    return monotonicMicros >= HardwareClock.HORIZON_MICROS
        ? EventQueue.NEVER
        : hardware.toTrueMicros(Math.max(0, monotonicMicros) + originMicros);
  }

  /** Returns the clock after a boot at {@code trueMicros}, when it reads {@code initialMicros}. */
  public MonotonicClock restartAt(long trueMicros, long initialMicros) {
    return new MonotonicClock(hardware, hardware.toHardwareMicros(trueMicros) - initialMicros);
  }
}
