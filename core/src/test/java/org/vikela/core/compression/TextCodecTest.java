package org.vikela.core.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Hashes;
import org.vikela.core.testing.TestTexts;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class TextCodecTest {
  @Property(seed = "1")
  void anyBytesSurviveWithAnyPadding(
      @ForAll byte[] text, @ForAll @IntRange(max = 8) int paddingBytes) {
    byte[] code = TextCodec.compress(text);
    ByteReader padded = new ByteReader(Arrays.copyOf(code, code.length + paddingBytes));
    assertThat(TextCodec.decompress(padded, text.length)).isEqualTo(text);
  }

  @Property(seed = "1")
  void malformedXmlSurvives(@ForAll("xmlTokens") List<String> tokens) {
    assertRoundTrip(String.join("", tokens).getBytes(UTF_8));
  }

  @Test
  void formSurvivesACutAtEachByte() {
    for (int byteCount = 0; byteCount < 600; byteCount++) {
      assertRoundTrip(TestTexts.createForm(1, byteCount));
    }
  }

  @Test
  void deepNestingAndLongNamesSurvive() {
    String name = "n".repeat(300);
    assertRoundTrip(("<" + name + ">x</" + name + ">").getBytes(UTF_8));
    assertRoundTrip(("<a><bc>".repeat(100) + "</bc></a>".repeat(101)).getBytes(UTF_8));
    assertRoundTrip(new byte[100_000]);
  }

  /** A failure means that released devices could not read this build's notes. */
  @Test
  void encodingIsFixed() {
    ByteWriter codes = new ByteWriter();
    Random random = new Random(1);
    for (int seed = 0; seed < 50; seed++) {
      codes.writeBytes(TextCodec.compress(TestTexts.createForm(seed, 100 * seed)));
      // Decoding random bytes visits the dictionary's contexts.
      byte[] code = new byte[500];
      random.nextBytes(code);
      codes.writeBytes(TextCodec.decompress(new ByteReader(code), 1_000));
    }
    assertThat(Hex.toHexString(Hashes.computeSha256(codes.toByteArray())))
        .isEqualTo("b28a2fde3d696ef97189e815683fa8bb4391a235b91f76ffe81c076b67c3b425");
  }

  @Provide
  Arbitrary<List<String>> xmlTokens() {
    return Arbitraries.of(
            "<",
            ">",
            "</",
            "/>",
            "<a>",
            "</a>",
            "<ab c='>'>",
            "</ab>",
            "a",
            " ",
            "\n",
            "\0",
            "é",
            "\u007f",
            "0",
            "-",
            "<meta>",
            "</meta>")
        .list();
  }

  private static void assertRoundTrip(byte[] text) {
    ByteReader code = new ByteReader(TextCodec.compress(text));
    assertThat(TextCodec.decompress(code, text.length)).isEqualTo(text);
  }
}
