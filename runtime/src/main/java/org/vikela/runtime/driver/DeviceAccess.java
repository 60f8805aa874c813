package org.vikela.runtime.driver;

import java.util.function.Consumer;
import java.util.function.Function;
import org.vikela.core.Services;

/** Runs an app's calls on a device. HTTP threads call it concurrently, and it may block them. */
public interface DeviceAccess {
  /**
   * Runs {@code action} through {@code Device.call}, and arranges a step afterwards. The exceptions
   * of {@code Device.call} propagate unwrapped.
   *
   * @throws DeviceUnavailableException if the device is not running; {@code action} did not run
   */
  <T> T call(Function<Services, T> action);

  /**
   * Returns how far the device's time is behind the caller's, during the action of a {@link #call}.
   * A lifetime is extended by this much, so that it never ends early for the caller. Only a device
   * in an overloaded replay lags.
   */
  default long getLagMicros() {
    return 0;
  }

  /** Like {@link #call} for an {@code action} with no result. */
  default void run(Consumer<Services> action) {
    call(
        services -> {
          action.accept(services);
          return true;
        });
  }

  /**
   * Returns an access for a write that clients repeat by themselves. After a {@code
   * StoreFullException}, it may throw that for the same {@code key} without running the action,
   * until a delay has passed, space is freed or {@code byteCount} is lower.
   *
   * @param byteCount the size of the write, or 0 if that is constant
   */
  default DeviceAccess applyBackoff(String key, int byteCount) {
    return this;
  }

  /** Like {@link #call} for an {@code action} that changes nothing, so that no step is needed. */
  default <T> T query(Function<Services, T> action) {
    return call(action);
  }
}
