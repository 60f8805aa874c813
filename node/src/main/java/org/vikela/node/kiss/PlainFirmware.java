package org.vikela.node.kiss;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.vikela.core.platform.ModemProfile;

/**
 * A packet radio modem that has only the standard commands, and sends HDLC frames. It does not say
 * when a frame has gone, so that is computed.
 *
 * <p>A modem that senses the carrier can hold frames for any time, and then send them together.
 * Under a duty cycle, it is therefore told to transmit at once.
 */
record PlainFirmware(int bitsPerSecond, int txDelayMillis, int frameBytes, double dutyCycle)
    implements Firmware {
  /** Such modems drop a frame that is shorter than an AX.25 header. */
  private static final int MIN_FRAME_BYTES = 15;

  /** The checksum and two flags. */
  private static final int FRAMING_BYTES = 4;

  /** Bit stuffing adds a 0 after this many 1s. */
  private static final int MAX_RUN_BITS = 5;

  private static final int TX_TAIL_MILLIS = 20;
  private static final int SLOT_MILLIS = 10;

  @Override
  public ModemProfile getProfile() {
    double rate = (double) bitsPerSecond * MAX_RUN_BITS / (MAX_RUN_BITS + 1);
    return new ModemProfile(
        MIN_FRAME_BYTES,
        frameBytes,
        rate,
        TimeUnit.MILLISECONDS.toMicros(txDelayMillis + TX_TAIL_MILLIS)
            + (long) Math.ceil(1e6 * Byte.SIZE * FRAMING_BYTES / rate),
        dutyCycle);
  }

  @Override
  public void configureModem(KissConnection connection) throws IOException {
    connection.sendFrame(createTimeCommand(KissFrame.TX_DELAY, txDelayMillis));
    connection.sendFrame(createTimeCommand(KissFrame.TX_TAIL, TX_TAIL_MILLIS));
    connection.sendFrame(createTimeCommand(KissFrame.SLOT_TIME, SLOT_MILLIS));
    connection.sendFrame(KissFrame.createCommand(KissFrame.PERSISTENCE, KissFrame.MAX_PERSISTENCE));
    connection.sendFrame(KissFrame.createCommand(KissFrame.FULL_DUPLEX, sensesCarrier() ? 0 : 1));
  }

  @Override
  public void checkModem(KissConnection connection) throws IOException {
    connection.requireOpen();
  }

  /** Repeats the parameters, since a modem behind a serial cable can restart unnoticed. */
  @Override
  public void transmitFrame(KissConnection connection, byte[] bytes)
      throws IOException, InterruptedException {
    configureModem(connection);
    long transferMicros = connection.sendFrame(new KissFrame(KissFrame.DATA, bytes));
    long airMicros = 1_000L * txDelayMillis + 1_000_000L * countAirBits(bytes) / bitsPerSecond;
    // A frame that is heard before ours can have ended has held ours back.
    KissFrame heard;
    do {
      heard =
          connection.waitForResponse(
              frame -> sensesCarrier() && frame.type() == KissFrame.DATA, airMicros);
    } while (heard != null);
    TimeUnit.MICROSECONDS.sleep(transferMicros + 1_000L * (SLOT_MILLIS + TX_TAIL_MILLIS));
  }

  /** Returns the bits of the HDLC frame of {@code bytes}, with the longest possible checksum. */
  static int countAirBits(byte[] bytes) {
    int bitCount = Byte.SIZE * (bytes.length + FRAMING_BYTES);
    int runLength = 0;
    for (int index = 0; index < Byte.SIZE * (bytes.length + Short.BYTES); index++) {
      boolean set =
          index >= Byte.SIZE * bytes.length
              || (bytes[index / Byte.SIZE] >> (index % Byte.SIZE) & 1) == 1;
      runLength = set ? runLength + 1 : 0;
      if (runLength == MAX_RUN_BITS) {
        bitCount++;
        runLength = 0;
      }
    }
    return bitCount;
  }

  private boolean sensesCarrier() {
    return dutyCycle == 1;
  }

  private static KissFrame createTimeCommand(int type, int millis) {
    return KissFrame.createCommand(type, millis / KissFrame.TIME_UNIT_MILLIS);
  }
}
