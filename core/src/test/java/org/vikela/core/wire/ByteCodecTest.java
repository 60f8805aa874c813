package org.vikela.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ByteCodecTest {
  @Property(seed = "1")
  void readerReturnsWhatWriterWrote(
      @ForAll @LongRange(min = 0) long varint, @ForAll long fixed, @ForAll byte[] bytes) {
    ByteWriter writer = new ByteWriter(0).writeVarint(varint).writeLong(fixed).writeBytes(bytes);
    ByteReader reader = new ByteReader(writer.writeString("Wanjikũ").toByteArray());

    assertThat(reader.readVarint()).isEqualTo(varint);
    assertThat(reader.readLong()).isEqualTo(fixed);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.readString()).isEqualTo("Wanjikũ");
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void lengthBeyondTheInputIsRejectedBeforeAllocation() {
    ByteReader reader =
        new ByteReader(new ByteWriter().writeVarint(Integer.MAX_VALUE).toByteArray());

    assertThatThrownBy(reader::readBytes).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void sectionCannotBeReadPastItsEnd() {
    ByteReader section = new ByteReader(new byte[] {1, 7, 8, 9, 10}).readSection();

    assertThatThrownBy(section::readInt).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void overlongVarintIsRejected() {
    byte[] bytes = new byte[12];
    Arrays.fill(bytes, (byte) 0xff);

    assertThatThrownBy(new ByteReader(bytes)::readVarint).hasMessageContaining("9 bytes");
  }
}
