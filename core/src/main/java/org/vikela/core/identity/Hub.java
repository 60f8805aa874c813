package org.vikela.core.identity;

import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A device that accepts uplinks from every device of the programme.
 *
 * @param deviceIndex the device that must authenticate at {@code endpoint}
 * @param endpoint what the host resolves to open an uplink: {@code HOST:PORT} on a real network
 */
public record Hub(int deviceIndex, String endpoint) {
  /** A DNS name of 253 characters, a colon and a port. */
  private static final int MAX_ENDPOINT_LENGTH = 259;

  private static final int DEVICE_INDEX_TAG = 1;
  private static final int ENDPOINT_TAG = 2;

  public Hub {
    if (endpoint.isEmpty() || endpoint.length() > MAX_ENDPOINT_LENGTH) {
      throw new MalformedDataException(
          "endpoint must have 1 to "
              + MAX_ENDPOINT_LENGTH
              + " characters, got "
              + endpoint.length());
    }
  }

  static Hub decode(FieldReader fields) {
    return new Hub(
        fields.getBounded(DEVICE_INDEX_TAG, Member.MAX_VERSION), fields.getString(ENDPOINT_TAG));
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeVarint(DEVICE_INDEX_TAG, deviceIndex)
        .writeString(ENDPOINT_TAG, endpoint);
  }
}
