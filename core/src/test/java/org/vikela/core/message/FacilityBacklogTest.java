package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestStatuses;

/** Members that only a hub joins get more notes at once than their logs of proofs hold. */
class FacilityBacklogTest extends FacilityFixture {
  private static final int NOTE_COUNT = 6_000;

  @Test
  void membersThatGotABacklogInTurnConfirmItOnceAllAreConnected() {
    network.getRadio().useMeteredUplinks();
    addMember(newNurse);
    authority.pushRoster(worker, carrier, dayNurse, nightNurse);
    List<Long> messageIds =
        IntStream.range(0, NOTE_COUNT).mapToObj(index -> sendNote("note " + index)).toList();
    connectToHub(worker);
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      connectToHub(member);
      network.runFor(3 * Micros.MINUTE);
      network.getRadio().endContact(member, carrier);
    }
    connectToHub(newNurse);
    network.runFor(3 * Micros.MINUTE);

    connectToHub(nightNurse, dayNurse);
    network.runFor(10 * Micros.MINUTE);

    assertThat(messageIds.stream().filter(id -> !isConfirmed(id)).count())
        .as("unconfirmed notes")
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfAnAbsentMemberDelaysNoNoteThatDoesNotNeedHer(boolean isRemoved) {
    network.getRadio().useMeteredUplinks();
    addMember(newNurse);
    authority.createFacility("ward", dayNurse, nightNurse);
    authority.pushRoster(worker, carrier, dayNurse, nightNurse);
    connectToHub(worker, dayNurse, nightNurse);
    IntStream.range(0, 1_100).forEach(index -> sendNote("note " + index));
    network.runFor(3 * Micros.MINUTE);
    if (isRemoved) {
      removeMember(newNurse, worker, carrier, dayNurse, nightNurse);
    }

    NoteRequest request = NoteRequest.of(isRemoved ? CLINIC : "ward", new byte[1], Priority.URGENT);
    long messageId = worker.call(services -> TestStatuses.sendSeenNote(services, request));
    network.runFor(Micros.MINUTE);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  private void connectToHub(TestDevice... devices) {
    List.of(devices).forEach(device -> network.getRadio().startUplink(device, carrier));
  }

  private boolean isConfirmed(long messageId) {
    return findReplication(worker, messageId) == Replication.CONFIRMED;
  }
}
