package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.Internals;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Two carriers that hold nearly the same notes. */
class OfferReconciliationTest extends NoteFixture {
  /** Above this many copies, an offer has a whole id. */
  private static final int LARGE_BUFFER_COUNT = 4_200;

  @ParameterizedTest
  @CsvSource({"0, 4500", "5, 10000", "100, 55000", "1500, 175000"})
  void eachCarrierGetsWhatItLacksForBytesThatGrowWithTheDifference(
      int lackingCount, int maxControlBytes) {
    List<Long> messageIds = giveNotesToBothCarriers(LARGE_BUFFER_COUNT);
    Collections.shuffle(messageIds, new Random(lackingCount));
    discardCopies(carrier, messageIds.subList(0, lackingCount));
    discardCopies(secondCarrier, messageIds.subList(lackingCount, 2 * lackingCount));
    List<List<Frame>> frames = List.of(recordFramesTo(carrier), recordFramesTo(secondCarrier));

    network.runSessions(carrier, secondCarrier);

    int controlBytes =
        frames.stream()
            .flatMap(List::stream)
            .mapToInt(frame -> frame.getAirBytes() - frame.payloadBytes())
            .sum();
    assertThat(readCopyIds(carrier)).isEqualTo(Set.copyOf(messageIds));
    assertThat(readCopyIds(secondCarrier)).isEqualTo(Set.copyOf(messageIds));
    assertThat(controlBytes).isLessThan(maxControlBytes);
  }

  @Test
  void carrierLearnsTheReceiptsOfNotesThatThePeerHasDelivered() {
    List<Long> earlyIds = giveNotesToBothCarriers(700);
    List<Long> deliveredIds = new ArrayList<>();
    IntStream.range(0, 3)
        .forEach(index -> deliveredIds.add(TestApp.sendNote(sender, thirdCarrier, "note")));
    network.runSessions(carrier, sender, secondCarrier);
    network.runSessions(secondCarrier, thirdCarrier);

    network.runSessions(carrier, secondCarrier);

    commitDeferredWrites();
    assertThat(readCopyIds(carrier)).doesNotContainAnyElementsOf(deliveredIds);
    assertThat(readCopyIds(carrier)).containsAll(earlyIds);
  }

  private List<Long> giveNotesToBothCarriers(int count) {
    List<Long> messageIds = new ArrayList<>();
    IntStream.range(0, count)
        .forEach(index -> messageIds.add(TestApp.sendNote(sender, destination, "note")));
    network.runSessions(carrier, sender, secondCarrier);
    return messageIds;
  }

  private static Set<Long> readCopyIds(TestDevice device) {
    return MessageInspector.listCopies(device.getStore()).stream()
        .map(StoredCopy::messageId)
        .collect(Collectors.toSet());
  }

  private static void discardCopies(TestDevice device, List<Long> messageIds) {
    Set<Long> idSet = Set.copyOf(messageIds);
    device.call(
        services -> {
          CopyBuffer buffer =
              new CopyBuffer(
                  Internals.getKernel(services),
                  services.membership().getOwnIndexes(),
                  true,
                  new ChangeQueue());
          buffer
              .listCopies(copy -> idSet.contains(copy.getMessageId()))
              .forEach(
                  copy -> buffer.setTokenCount(copy, 0, CopyHeld.Cause.DROPPED, CopyHeld.NO_PEER));
          Internals.getKernel(services).getTransaction().requireCommit();
          return services;
        });
    device.boot();
  }
}
