package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * The reader and the device to which a cursor file belongs.
 *
 * @param id the name by which the device tells a forwarder from others
 * @param programId empty, like {@code deviceId}, until it is known
 */
record CursorOwner(String id, String programId, String deviceId) {
  /** Returns this with the device that answered with {@code page}, unless it has another. */
  CursorOwner bindDevice(JsonNode page, String fileName) {
    String actualProgramId = page.path("program_id").asText();
    String actualDeviceId = page.path("device_id").asText();
    if (!deviceId.isEmpty() && !deviceId.equals(actualDeviceId)) {
      throw new IllegalArgumentException(
          "%s is the cursor of device '%s', not of '%s'"
              .formatted(fileName, deviceId, actualDeviceId));
    } else if (!programId.isEmpty() && !programId.equals(actualProgramId)) {
      throw new IllegalArgumentException(
          "%s is the cursor of programme %s, but device '%s' belongs to programme %s; use a new cursor file"
              .formatted(fileName, programId, deviceId, actualProgramId));
    }
    return new CursorOwner(id, actualProgramId, actualDeviceId);
  }

  JsonNode addDeviceFields(JsonNode entry) {
    return ((ObjectNode) entry).put("device_id", deviceId).put("program_id", programId);
  }
}
