package org.vikela.replay.state;

/**
 * The combined effect of the faults that are active on a device.
 *
 * @param crashCount how many crashes have begun; a change means that the device lost its heap
 * @param wallStepMicros the sum of the clock steps so far
 */
public record Condition(
    boolean crashed,
    boolean paused,
    boolean radioOff,
    boolean diskFull,
    int crashCount,
    long wallStepMicros) {
  public static final Condition HEALTHY = new Condition(false, false, false, false, 0, 0);

  public boolean isRunning() {
    return !crashed && !paused;
  }
}
