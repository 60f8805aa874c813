package org.vikela.replay.uplink;

/**
 * At the true time {@code timeMicros}, {@code device} is in no group, and it sends nothing before
 * {@code boundMicros}.
 */
public record Promise(int device, long timeMicros, long boundMicros) {
  /** Returns the promise with the later time, and {@code second} of two with one time. */
  public static Promise selectLater(Promise first, Promise second) {
    return first.timeMicros > second.timeMicros ? first : second;
  }
}
