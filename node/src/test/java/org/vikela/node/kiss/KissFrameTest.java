package org.vikela.node.kiss;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KissFrameTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] SPECIAL_BYTES = HEX.parseHex("c0dbdcdd00");

  @Test
  void escapesTheDelimiterAndTheEscape() {
    assertThat(HEX.formatHex(new KissFrame(0, HEX.parseHex("01c0dbdcdd")).encode()))
        .isEqualTo("c00001dbdcdbdddcddc0");
  }

  @Test
  void skipsEmptyMalformedOversizedAndUnfinishedFrames() throws IOException {
    String oversized = "00" + "55".repeat(KissFrame.MAX_PAYLOAD_BYTES + 1);

    assertThat(readFrames(HEX.parseHex("c0c000db01c000dbc0" + oversized + "c00007c00008")))
        .extracting(frame -> HEX.formatHex(frame.payload()))
        .containsExactly("07");
  }

  @Test
  void frameSurvivesAnyNoiseBeforeIt() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      KissFrame expected =
          new KissFrame(random.nextInt(256), createBytes(random, KissFrame.MAX_PAYLOAD_BYTES));
      ByteArrayOutputStream stream = new ByteArrayOutputStream();
      stream.write(createBytes(random, 3_000));
      stream.write(expected.encode());

      List<KissFrame> frames = readFrames(stream.toByteArray());

      assertThat(frames.get(frames.size() - 1).type()).isEqualTo(expected.type());
      assertThat(frames.get(frames.size() - 1).payload()).isEqualTo(expected.payload());
    }
  }

  private static byte[] createBytes(Random random, int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength + 1)];
    random.nextBytes(bytes);
    for (int index = 0; index < bytes.length; index += 1 + random.nextInt(4)) {
      bytes[index] = SPECIAL_BYTES[random.nextInt(SPECIAL_BYTES.length)];
    }
    return bytes;
  }

  private static List<KissFrame> readFrames(byte[] bytes) throws IOException {
    InputStream input = new ByteArrayInputStream(bytes);
    List<KissFrame> frames = new ArrayList<>();
    try {
      while (true) {
        frames.add(KissFrame.readFrame(input));
      }
    } catch (EOFException e) {
      return frames;
    }
  }
}
