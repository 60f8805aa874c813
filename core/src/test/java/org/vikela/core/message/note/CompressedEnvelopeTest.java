package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.testing.TestTexts;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

class CompressedEnvelopeTest {
  private static final int MARKER = 1 << 20;

  @Test
  void formIsPaddedAndKeepsItsSignature() {
    for (int bodyBytes = 300; bodyBytes < 65_000; bodyBytes += bodyBytes / 3) {
      byte[] envelope = createEnvelope(TestTexts.createForm(1, bodyBytes));
      byte[] content = Arrays.copyOf(envelope, envelope.length + NoteSignature.FIELD_BYTES);
      content[content.length - 1] = 1;
      byte[] form = CompressedEnvelope.compress(content, envelope.length);

      assertThat(form.length).isLessThan(content.length);
      assertThat(form.length % Math.max(32, Integer.highestOneBit(form.length) / 16)).isZero();
      assertThat(CompressedEnvelope.decompress(form)).isEqualTo(content);
    }
  }

  @Test
  void incompressibleBodyCostsNoByte() {
    byte[] body = new byte[3_000];
    new Random(1).nextBytes(body);
    assertThat(CompressedEnvelope.endsInText(createEnvelope(body))).isFalse();
    for (int index = 0; index < body.length; index++) {
      body[index] |= ' ';
    }
    byte[] envelope = createEnvelope(body);
    assertThat(CompressedEnvelope.compress(envelope, envelope.length)).isEqualTo(envelope);
    assertThat(CompressedEnvelope.decompress(envelope)).isEqualTo(envelope);
  }

  /** Release 0.5.0 passes what it decrypts to the same decoder. */
  @Test
  void readerWithoutCompressionRejectsTheForm() {
    byte[] envelope = createEnvelope(TestTexts.createForm(1, 65_000));
    ByteReader form = new ByteReader(CompressedEnvelope.compress(envelope, envelope.length));
    assertThatThrownBy(() -> NoteEnvelope.decode(form)).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void decodedSizeIsBounded() {
    assertThat(CompressedEnvelope.decompress(createForm(NoteEnvelope.MAX_BYTES - 1)))
        .hasSize(NoteEnvelope.MAX_BYTES);
    assertThatThrownBy(() -> CompressedEnvelope.decompress(createForm(NoteEnvelope.MAX_BYTES)))
        .isInstanceOf(MalformedDataException.class);
  }

  @FuzzTest
  void survivesAnyInput(byte[] input) {
    byte[] envelope = createEnvelope(input);
    assertThat(
            CompressedEnvelope.decompress(CompressedEnvelope.compress(envelope, envelope.length)))
        .isEqualTo(envelope);
    try {
      byte[] form = new ByteWriter().writeVarint(MARKER).writeRaw(input).toByteArray();
      assertThat(CompressedEnvelope.decompress(form).length)
          .isLessThanOrEqualTo(NoteEnvelope.MAX_BYTES + NoteSignature.FIELD_BYTES);
    } catch (MalformedDataException expected) {
      // The cipher ignores such a note.
    }
  }

  private static byte[] createForm(int textBytes) {
    ByteWriter form = new ByteWriter().writeVarint(MARKER).writeBytes(new byte[1]);
    return form.writeBytes(new byte[0]).writeVarint(textBytes).toByteArray();
  }

  private static byte[] createEnvelope(byte[] body) {
    return new NoteEnvelope(new NoteContent("text/xml", body), 1_000, null, null).encode();
  }
}
