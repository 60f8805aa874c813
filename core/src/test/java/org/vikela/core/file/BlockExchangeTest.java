package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.TestDevice;

class BlockExchangeTest {
  private static final int BLOCK_COUNT = 2 * FileLayout.BLOCKS_PER_CHUNK + 1;

  private final FileFixture fixture = new FileFixture(2);
  private final TestDevice sender = fixture.getDevice(0);
  private final TestDevice receiver = fixture.getDevice(1);
  private final TestFile file = fixture.publishFile(sender, 2 * CHUNK_BYTES + 5_000);
  private final long key = file.id().word0();
  private final List<Frame> frames =
      IntStream.range(0, BLOCK_COUNT)
          .mapToObj(
              index ->
                  callExchange(
                      sender, exchange -> Objects.requireNonNull(exchange.readBlock(key, index))))
          .collect(Collectors.toCollection(ArrayList::new));
  private final byte[] manifest =
      callExchange(
          sender, exchange -> Objects.requireNonNull(exchange.exportManifest(key)).clone());

  private static <T> T callExchange(TestDevice device, Function<BlockExchange, T> action) {
    return device.call(services -> action.apply(services.files().getBlockExchange()));
  }

  private int acceptFrames(List<Frame> heard) {
    callFiles(receiver, files -> files.getBlockExchange().importManifest(key, manifest));
    return callExchange(
        receiver,
        exchange -> exchange.acceptBlocks(key, heard.stream().map(Frame::bytes).toList()));
  }

  @BeforeEach
  void sendCatalog() {
    fixture.runContact(sender, receiver, 500 * Micros.MILLISECOND);
    requestFile(receiver, file);
  }

  @Test
  void blocksFitABroadcastFrameAndAreChargedTheirNominalSize() {
    assertThat(frames).allMatch(frame -> frame.getAirBytes() <= Frame.MAX_BROADCAST_BYTES - 900);
    assertThat(frames.stream().mapToLong(Frame::payloadBytes).sum()).isEqualTo(file.sizeBytes());
  }

  @Test
  void shuffledAndRepeatedBlocksCompleteTheFile() {
    frames.addAll(List.copyOf(frames));
    Collections.shuffle(frames, new Random(1));

    assertThat(acceptFrames(frames)).isEqualTo(BLOCK_COUNT);
    assertContent(receiver, file);
  }

  @Test
  void blockWithAnyFlippedByteIsRejected() {
    byte[] genuine = frames.get(2).bytes();
    for (int byteIndex = 0; byteIndex < genuine.length; byteIndex++) {
      byte[] altered = genuine.clone();
      altered[byteIndex] ^= 1;

      assertThat(acceptFrames(List.of(new Frame(altered, 0, 0)))).isZero();
    }
    assertThat(acceptFrames(frames.subList(2, 3))).isOne();
  }

  @Test
  void corruptBlockOfAWholeChunkDoesNotDiscardTheOtherBlocks() {
    byte[] altered = frames.get(2).bytes().clone();
    altered[altered.length - 1] ^= 1;
    Frame genuine = frames.set(2, new Frame(altered, 0, 0));

    assertThat(acceptFrames(frames)).isEqualTo(BLOCK_COUNT - 1);
    assertThat(acceptFrames(List.of(genuine))).isOne();
    assertContent(receiver, file);
  }

  @Test
  void sessionRepairsOnlyTheLostBlocksAfterARestart() {
    frames.remove(40);
    frames.remove(3);
    acceptFrames(frames);
    requestFile(receiver, file);
    receiver.boot();
    fixture.resetCounters();

    fixture.network.runSessions(receiver, sender);

    assertThat(fixture.payloadBytes).isEqualTo(2L * FileLayout.BLOCK_BYTES);
    assertContent(receiver, file);
  }
}
