package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class ReplyCodecTest {
  @ParameterizedTest
  @CsvSource({
    "00, REFUSED, 0, false",
    "01, NOT_NEEDED, 0, false",
    "02, TOKEN_NEEDED, 0, false",
    "03, COVERED, 0, false",
    "04000102030405060708090a0b, RECEIPT, 0, false",
    "05000102030405060708090a0b, RETURNED_RECEIPT, 0, false",
    "06, KEY_KNOWN, 0, false",
    "07, INCOMPLETE, 0, false",
    "08, OVER_QUOTA, 0, false",
    "10, ACCEPTED, 0, false",
    "71, ACCEPTED, 48, true",
    "9080808008, ACCEPTED, 1073741824, false"
  })
  void replyHasItsDocumentedBytes(String hex, Reply.Kind kind, int tokenCount, boolean urgent) {
    byte[] bytes = HexFormat.of().parseHex(hex);
    Reply reply = Reply.read(new ByteReader(bytes));
    ByteWriter writer = new ByteWriter();
    reply.write(writer);

    assertThat(reply)
        .extracting(Reply::kind, Reply::tokenCount, Reply::urgent)
        .containsExactly(kind, tokenCount, urgent);
    assertThat(writer.toByteArray()).isEqualTo(bytes);
  }

  @Test
  void unassignedCodeIsARefusal() {
    assertThat(Reply.read(new ByteReader(new byte[] {15}))).isEqualTo(Reply.REFUSED);
  }
}
