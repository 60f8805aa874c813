package org.vikela.replay.engine;

/** Holds virtual time back, to the wall clock or to a durable high-water mark. Thread-safe. */
public interface Pacer {
  /** Lets a run go as fast as it can. */
  Pacer UNLIMITED =
      new Pacer() {
        @Override
        public long getLimitMicros() {
          return Long.MAX_VALUE;
        }

        @Override
        public void runWhenReached(long timeMicros, Runnable callback) {
          callback.run();
        }
      };

  /** Returns the latest true time of any event or handset request. Never decreases. */
  long getLimitMicros();

  /** Returns whether an encounter that waits for nothing could run to its end at once. */
  default boolean isUnlimited() {
    return getLimitMicros() == Long.MAX_VALUE;
  }

  /** Calls {@code callback} once, from any thread, when the limit is {@code timeMicros} or more. */
  void runWhenReached(long timeMicros, Runnable callback);
}
