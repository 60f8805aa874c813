package org.vikela.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class FieldCodecTest {
  private static final byte[] ENCODED =
      new FieldWriter()
          .writeVarint(1, 300)
          .writeLong(2, -2)
          .writeFloat(3, 1.5f)
          .writeString(40, "é")
          .writeFields(5, new FieldWriter().writeBoolean(1, true))
          .writeFields(5, new FieldWriter().writeBoolean(1, false))
          .writeBytes(6, new byte[] {7, 8})
          .toByteArray();

  @Test
  void matchesGoldenVector() {
    assertThat(HexFormat.of().formatHex(ENCODED))
        .isEqualTo("04ac0209fffffffffffffffe0f3fc00000a20102c3a91602040116001a020708");
  }

  @Test
  void readsFieldsInAnyOrderAndSkipsTheOthers() {
    FieldReader fields = new FieldReader(ENCODED);

    assertThat(fields.getBytes(6)).containsExactly(7, 8);
    assertThat(fields.listFields(5)).map(item -> item.getBoolean(1)).containsExactly(true, false);
    assertThat(fields.getString(40)).isEqualTo("é");
    assertThat(fields.getFloat(3)).isEqualTo(1.5f);
    assertThat(fields.getLong(2)).isEqualTo(-2);
    assertThat(fields.getVarint(1)).isEqualTo(300);
    assertThat(fields.getVarint(9, 17)).isEqualTo(17);
  }

  @Test
  void rejectsAbsentMistypedAndTruncatedFields() {
    FieldReader fields = new FieldReader(ENCODED);

    assertThatThrownBy(() -> fields.getVarint(9)).hasMessage("required field 9 is absent");
    assertThatThrownBy(() -> fields.getBytes(1)).hasMessage("field 1 has type 0, expected 2");
    assertThatThrownBy(() -> new FieldReader(Arrays.copyOf(ENCODED, ENCODED.length - 1)))
        .isInstanceOf(MalformedDataException.class);
  }
}
