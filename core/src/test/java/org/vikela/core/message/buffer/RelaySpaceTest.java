package org.vikela.core.message.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** The space holds eight short notes. */
class RelaySpaceTest {
  private static final int CAPACITY_BYTES = 8 * 4_096;

  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice sender = network.getDevice(0);
  private final Kernel kernel = sender.call(Internals::getKernel);
  private final List<Copy> evicted = new ArrayList<>();
  private final RelaySpace space =
      new RelaySpace(
          kernel.getTransaction(),
          new RelayQuota(CAPACITY_BYTES),
          new RelayQuota(CAPACITY_BYTES),
          this::discardCopy);

  @Test
  void undeliveredCopiesEvictTheOldestDeliveredOnes() {
    Copy undelivered = admitCopy();
    List<Copy> delivered = Stream.generate(this::admitDeliveredCopy).limit(20).toList();

    assertThat(evicted).containsExactlyElementsOf(delivered.subList(0, 13));
    assertThat(space.isDelivered(undelivered)).isFalse();
  }

  @Test
  void deliveredCopyEvictsNoOther() {
    assertThat(space.requestSpaceFor(createCopy(), true, true)).isTrue();
    Stream.generate(this::admitDeliveredCopy).limit(8).forEach(copy -> {});

    assertThat(space.requestSpaceFor(createCopy(), true, true)).isFalse();
    assertThat(space.releaseFlash()).isFalse();
    assertThat(evicted).isEmpty();
  }

  private Copy admitDeliveredCopy() {
    Copy copy = admitCopy();
    space.markDelivered(copy);
    return copy;
  }

  private Copy admitCopy() {
    Copy copy = createCopy();
    assertThat(space.requestSpaceFor(copy, true, false)).isTrue();
    space.addCopy(copy);
    space.evictExcess(copy);
    return copy;
  }

  private void discardCopy(Copy copy) {
    evicted.add(copy);
    space.removeCopy(copy);
  }

  private Copy createCopy() {
    long messageId = TestApp.sendNote(sender, network.getDevice(1), "referral");
    byte[] row =
        sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId));
    return new Copy(SealedNote.decode(Objects.requireNonNull(row)), Age.ZERO, 0);
  }
}
