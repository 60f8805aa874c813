package org.vikela.core.identity;

import org.vikela.core.wire.MalformedDataException;

/**
 * What a programme states about a device.
 *
 * @param deviceId the address that apps use
 * @param name the name shown to people
 * @param publisher whether the device may publish files
 */
public record Enrolment(String deviceId, String name, String village, boolean publisher) {
  private static final int MAX_TEXT_LENGTH = 128;

  public Enrolment {
    requireText("device_id", deviceId);
    requireText("name", name);
    requireText("village", village);
  }

  private static void requireText(String field, String value) {
    if (value.isEmpty() || value.length() > MAX_TEXT_LENGTH) {
      throw new MalformedDataException(
          field + " must have 1 to " + MAX_TEXT_LENGTH + " characters, got " + value.length());
    }
  }

  public Enrolment withVillage(String newVillage) {
    return new Enrolment(deviceId, name, newVillage, publisher);
  }
}
