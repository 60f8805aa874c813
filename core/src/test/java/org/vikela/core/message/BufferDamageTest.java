package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.note.MessageTables;

class BufferDamageTest extends NoteFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostRowCostsOneCopyAndRevivesNoToken(boolean bodyLost) {
    long firstId = sendNote("first");
    long secondId = sendNote("second");
    network.runSessions(sender, carrier, secondCarrier);
    int otherTokenCount = countTokens(firstId) - getTokenCount(carrier, firstId);
    byte[] key = MessageTables.encodeKey(firstId);

    carrier.getStore().loseRow(bodyLost ? MessageTables.SEALED_NOTE : MessageTables.COPY, key);
    carrier.boot();

    assertThat(countTokens(firstId)).isEqualTo(otherTokenCount);
    assertThat(carrier.getStore().get(MessageTables.SEALED_NOTE, key)).isNull();
    assertThat(countTokens(secondId)).isEqualTo(COPY_LIMIT);
    network.runSessions(carrier, destination, secondCarrier);
    assertThat(readTexts(destination)).containsExactly("first", "second");
  }

  @Test
  void receiptsAroundALostRowStillLeaveTheFlash() {
    for (int index = 0; index < 3; index++) {
      IntStream.rangeClosed(0, index).forEach(count -> sendNote("referral"));
      network.runSessions(sender, destination);
    }
    assertThat(listReceiptKeys()).hasSize(3);

    destination.getStore().loseRow(MessageTables.RECEIPT, listReceiptKeys().get(1));
    destination.boot();
    network.runFor(8 * Micros.DAY);
    commitDeferredWrites();

    assertThat(listReceiptKeys()).isEmpty();
  }

  private List<byte[]> listReceiptKeys() {
    List<byte[]> keys = new ArrayList<>();
    destination.getStore().scan(MessageTables.RECEIPT, (key, row) -> keys.add(key));
    return keys;
  }
}
