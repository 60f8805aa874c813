package org.vikela.runtime.driver;

/** The device is crashed, paused or stopping, and did not run the call. */
public final class DeviceUnavailableException extends RuntimeException {
  public DeviceUnavailableException(String message) {
    super(message);
  }
}
