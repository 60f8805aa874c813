package org.vikela.core.message.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class HeaderDeltaCodecTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesEveryCombinationOfChangedFields() {
    List<NoteHeader> headers = Stream.generate(this::createHeader).limit(5_000).toList();
    ByteWriter writer = new ByteWriter();
    HeaderDeltaCodec encoder = new HeaderDeltaCodec();
    headers.forEach(header -> encoder.writeHeader(writer, header));

    ByteReader reader = new ByteReader(writer.toByteArray());
    HeaderDeltaCodec decoder = new HeaderDeltaCodec();

    headers.forEach(header -> assertThat(decoder.readHeader(reader)).isEqualTo(header));
    assertThat(reader.hasRemaining()).isFalse();
  }

  private NoteHeader createHeader() {
    long sequence = random.nextInt(126, 130);
    ExpiryBounds bounds = ExpiryBounds.NONE;
    for (long predecessor = sequence - 3; predecessor < sequence; predecessor++) {
      bounds = random.nextBoolean() ? bounds : bounds.append(predecessor, random.nextInt(1 << 20));
    }
    return new NoteHeader(
        new StreamId(
            random.nextInt(2),
            random.nextInt(1, 3),
            random.nextInt(2),
            1L << (40 * random.nextInt(2))),
        random.nextLong(3) << 40,
        sequence,
        random.nextInt(1, 3),
        random.nextBoolean() ? Priority.URGENT : Priority.ROUTINE,
        random.nextInt(1, 3) * 3_600,
        bounds,
        new HeaderExtension(new byte[random.nextInt(3)]));
  }
}
