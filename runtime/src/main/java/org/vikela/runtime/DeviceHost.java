package org.vikela.runtime;

import java.io.IOException;
import java.util.Optional;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.server.ApiServer;

/** What a {@link RunningDevice} needs that differs between a JVM and a handset. */
public interface DeviceHost<R extends Radio & AutoCloseable> {
  R openRadio() throws IOException;

  Reading takeReading(R radio);

  /** Binds the API's socket. The caller adds {@code device} to the server. */
  ApiServer startServer(DeviceAccess device, R radio) throws IOException;

  /**
   * Returns the id that gets ODK submissions, which the roster may still lack. Any thread may call
   * it.
   */
  default Optional<String> findOdkDestination() {
    return Optional.empty();
  }

  /**
   * Requests a running processor from the monotonic time {@code dueMicros} until the next request.
   * The device is locked during the call.
   */
  default void scheduleWake(long dueMicros) {}

  /** Runs after each step, while the device is locked and the processor is kept running. */
  default void finishStep(DeviceAccess device, boolean committed) {}
}
