package org.vikela.node.kiss;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * One message between a host and its modem.
 *
 * @param type the modem's port in the high four bits, and the command in the low four
 */
public record KissFrame(int type, byte[] payload) {
  public static final int DATA = 0x00;
  public static final int TX_DELAY = 0x01;
  public static final int PERSISTENCE = 0x02;
  public static final int SLOT_TIME = 0x03;
  public static final int TX_TAIL = 0x04;
  public static final int FULL_DUPLEX = 0x05;
  public static final int SET_HARDWARE = 0x06;

  /** The unit of {@link #TX_DELAY}, {@link #SLOT_TIME} and {@link #TX_TAIL}. */
  static final int TIME_UNIT_MILLIS = 10;

  /** The {@link #PERSISTENCE} with which a modem transmits as soon as the channel is clear. */
  static final int MAX_PERSISTENCE = 255;

  static final int MAX_PAYLOAD_BYTES = 1_024;

  private static final int FEND = 0xc0;
  private static final int FESC = 0xdb;
  private static final int TFEND = 0xdc;
  private static final int TFESC = 0xdd;

  static KissFrame createCommand(int type, int value) {
    return new KissFrame(type, new byte[] {(byte) value});
  }

  /**
   * Returns the next frame. It skips those that are empty, have an invalid escape or exceed {@link
   * #MAX_PAYLOAD_BYTES}, such as a board's boot messages.
   *
   * @throws EOFException at the end of {@code input}
   */
  public static KissFrame readFrame(InputStream input) throws IOException {
    byte[] buffer = new byte[1 + MAX_PAYLOAD_BYTES];
    int length = 0;
    boolean escaped = false;
    boolean valid = true;
    for (int value = input.read(); value >= 0; value = input.read()) {
      if (value == FEND) {
        if (valid && !escaped && length > 0) {
          return new KissFrame(
              Byte.toUnsignedInt(buffer[0]), Arrays.copyOfRange(buffer, 1, length));
        }
        length = 0;
        escaped = false;
        valid = true;
      } else if (value == FESC && !escaped) {
        escaped = true;
      } else {
        valid &= length < buffer.length && (!escaped || value == TFEND || value == TFESC);
        if (valid) {
          buffer[length++] = (byte) (escaped ? (value == TFEND ? FEND : FESC) : value);
        }
        escaped = false;
      }
    }
    throw new EOFException("the modem closed the connection");
  }

  public byte[] encode() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(FEND);
    writeEscaped(output, type);
    for (byte value : payload) {
      writeEscaped(output, Byte.toUnsignedInt(value));
    }
    output.write(FEND);
    return output.toByteArray();
  }

  private static void writeEscaped(ByteArrayOutputStream output, int value) {
    if (value == FEND || value == FESC) {
      output.write(FESC);
      output.write(value == FEND ? TFEND : TFESC);
    } else {
      output.write(value);
    }
  }
}
