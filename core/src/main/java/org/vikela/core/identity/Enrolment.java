package org.vikela.core.identity;

import java.util.Objects;
import org.vikela.core.wire.MalformedDataException;

/**
 * What a programme states about a device.
 *
 * @param deviceId the address that apps use
 * @param name the name shown to people
 * @param publisher whether the device may publish files
 * @param district the district whose laptops may change the device, or empty for none
 */
public record Enrolment(
    String deviceId, String name, String village, boolean publisher, String district) {
  private static final int MAX_TEXT_LENGTH = 128;

  public Enrolment {
    requireText("device_id", deviceId);
    requireText("name", name);
    requireText("village", village);
    // An invitation that release 0.5.0 stored has no district.
    district = Objects.toString(district, "");
    if (!district.isEmpty()) {
      requireText("district", district);
    }
  }

  /** Creates an enrolment in no district. */
  public Enrolment(String deviceId, String name, String village, boolean publisher) {
    this(deviceId, name, village, publisher, "");
  }

  private static void requireText(String field, String value) {
    if (value.isEmpty() || value.length() > MAX_TEXT_LENGTH) {
      throw new MalformedDataException(
          field + " must have 1 to " + MAX_TEXT_LENGTH + " characters, got " + value.length());
    }
  }

  public Enrolment withVillage(String newVillage) {
    return new Enrolment(deviceId, name, newVillage, publisher, district);
  }

  public Enrolment withDistrict(String newDistrict) {
    return new Enrolment(deviceId, name, village, publisher, newDistrict);
  }
}
