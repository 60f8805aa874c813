package org.vikela.node.kiss;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.vikela.core.platform.ModemProfile;

/**
 * A LoRa board with MeshCore's KISS modem firmware, whose extensions are sub-commands of {@link
 * KissFrame#SET_HARDWARE}; see {@code docs/kiss_modem_protocol.md} in MeshCore's repository.
 *
 * <p>A board that restarts returns to its own frequency and power, and its serial port may stay
 * open. Both are therefore read back before every frame.
 */
record MeshCoreFirmware(
    long frequencyHertz, int bandwidthHertz, int spreadingFactor, int powerDbm, double dutyCycle)
    implements Firmware {
  private static final int SET_RADIO = 0x09;
  private static final int SET_TX_POWER = 0x0a;
  private static final int GET_RADIO = 0x0b;
  private static final int GET_TX_POWER = 0x0c;
  private static final int RESPONSE_BIT = 0x80;
  private static final int TX_DONE = 0xf8;

  private static final int MIN_FRAME_BYTES = 2;
  private static final int MAX_FRAME_BYTES = 255;

  /** The denominator of the coding rate 4/5. */
  private static final int CODING_RATE = 5;

  /** The pause in which a peer that has just transmitted returns to receiving. */
  private static final int TX_DELAY_MILLIS = 20;

  private static final long RESPONSE_TIMEOUT_MICROS = 2_000_000;

  /** Opening its port restarts many boards, which ignore commands until they have booted. */
  private static final int MAX_CONFIGURE_ATTEMPTS = 4;

  /** How long a busy channel may hold a frame back before the board counts as hung. */
  private static final long CARRIER_TIMEOUT_MICROS = 60_000_000;

  /**
   * Bounds Semtech's formula for the time on air from above, by rounding the payload up by one
   * block of symbols.
   */
  @Override
  public ModemProfile getProfile() {
    double symbolSeconds = Math.scalb(1.0, spreadingFactor) / bandwidthHertz;
    boolean lowDataRate = symbolSeconds >= 0.016;
    int blockBits = 4 * (spreadingFactor - (lowDataRate ? 2 : 0));
    int preambleSymbols = spreadingFactor <= 8 ? 32 : 16;
    double headerBlocks = (44.0 - 4 * spreadingFactor) / blockBits;
    double overheadSymbols = preambleSymbols + 4.25 + 8 + CODING_RATE * (headerBlocks + 1);
    return new ModemProfile(
        MIN_FRAME_BYTES,
        MAX_FRAME_BYTES,
        blockBits / (CODING_RATE * symbolSeconds),
        (long) Math.ceil(1e6 * overheadSymbols * symbolSeconds),
        dutyCycle);
  }

  @Override
  public void configureModem(KissConnection connection) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      connection.sendFrame(createRequest(SET_RADIO, encodeRadio()));
      connection.sendFrame(createRequest(SET_TX_POWER, (byte) powerDbm));
      connection.sendFrame(
          KissFrame.createCommand(
              KissFrame.TX_DELAY, TX_DELAY_MILLIS / KissFrame.TIME_UNIT_MILLIS));
      connection.sendFrame(
          KissFrame.createCommand(KissFrame.PERSISTENCE, KissFrame.MAX_PERSISTENCE));
      try {
        checkModem(connection);
        return;
      } catch (IOException e) {
        if (attempt == MAX_CONFIGURE_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  @Override
  public void checkModem(KissConnection connection) throws IOException, InterruptedException {
    requireValue(connection, GET_RADIO, "radio parameters", encodeRadio());
    requireValue(connection, GET_TX_POWER, "transmit power", (byte) powerDbm);
  }

  @Override
  public void transmitFrame(KissConnection connection, byte[] bytes)
      throws IOException, InterruptedException {
    checkModem(connection);
    connection.sendFrame(new KissFrame(KissFrame.DATA, bytes));
    long timeoutMicros = CARRIER_TIMEOUT_MICROS + getProfile().getAirtimeMicros(bytes.length);
    if (connection.waitForResponse(frame -> isResponse(frame, TX_DONE), timeoutMicros) == null) {
      throw new IOException("the board did not report the end of a transmission");
    }
  }

  private byte[] encodeRadio() {
    return ByteBuffer.allocate(2 * Integer.BYTES + 2)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt((int) frequencyHertz)
        .putInt(bandwidthHertz)
        .put((byte) spreadingFactor)
        .put((byte) CODING_RATE)
        .array();
  }

  private static void requireValue(
      KissConnection connection, int request, String name, byte... expected)
      throws IOException, InterruptedException {
    connection.sendFrame(createRequest(request));
    KissFrame response =
        connection.waitForResponse(
            frame -> isResponse(frame, request | RESPONSE_BIT), RESPONSE_TIMEOUT_MICROS);
    if (response == null) {
      throw new IOException(
          "the board does not answer as MeshCore's KISS modem does; check its firmware and baud");
    }
    byte[] actual = Arrays.copyOfRange(response.payload(), 1, response.payload().length);
    if (!Arrays.equals(actual, expected)) {
      throw new IOException(
          "the board reports the %s %s instead of %s; it has restarted, or does not support them"
              .formatted(
                  name, HexFormat.of().formatHex(actual), HexFormat.of().formatHex(expected)));
    }
  }

  private static KissFrame createRequest(int subCommand, byte... arguments) {
    return new KissFrame(
        KissFrame.SET_HARDWARE,
        ByteBuffer.allocate(1 + arguments.length).put((byte) subCommand).put(arguments).array());
  }

  private static boolean isResponse(KissFrame frame, int subCommand) {
    return frame.type() == KissFrame.SET_HARDWARE
        && frame.payload().length > 0
        && frame.payload()[0] == (byte) subCommand;
  }
}
