package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.status.StatusSender;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

class ReferralStatusTest {
  private static final long FOLLOW_UP_DAY = 20_908;
  private static final StatusRequest COMPLETED =
      new StatusRequest(
          ReferralState.COMPLETED, "Amoxicillin for 5 days", FOLLOW_UP_DAY, List.of(), null);

  private final TestNetwork network = new TestNetwork(4);
  private final TestDevice worker = network.getDevices().get(0);
  private final TestDevice carrier = network.getDevices().get(1);
  private final TestDevice nurse = network.getDevices().get(2);
  private final TestDevice colleague = network.getDevices().get(3);
  private final TestAuthority authority = new TestAuthority(network);

  @Test
  void anUrgentNoteIsOverdueUntilItsStatusArrivesThroughACarrier() {
    long id = deliverReferral();
    network.runFor(2 * Micros.DAY);
    assertThat(listOverdueIds()).containsExactly(id);

    setStatus(nurse, id, new StatusRequest(ReferralState.SEEN));
    network.runSessions(nurse, carrier, worker);

    assertThat(readSentStatus(id).findState()).isEqualTo(ReferralState.SEEN);
    assertThat(listOverdueIds()).isEmpty();
    assertThat(TestApp.readInbox(worker)).isEmpty();
  }

  @Test
  void aProgramsMarkEndsTheWarningAndIsNotSeen() {
    long id = deliverReferral();
    new TestInbox(nurse).markEntries(TestInbox.FORWARDED, 1);
    network.runSessions(nurse, worker);
    network.runFor(2 * Micros.DAY);

    assertThat(readSentStatus(id).findState()).isEqualTo(ReferralState.HANDLED);
    assertThat(listOverdueIds()).isEmpty();
  }

  @Test
  void aRoutineNoteGetsNoStatusUnasked() {
    long id = TestApp.sendNote(worker, nurse, "stock");
    network.runSessions(worker, nurse);
    new TestInbox(nurse).markEntries(TestInbox.READ, 1);
    network.runSessions(nurse, worker);
    network.runFor(2 * Micros.DAY);

    assertThat(readSentStatus(id)).isEqualTo(NoteStatus.NONE);
    assertThat(listOverdueIds()).isEmpty();
  }

  @Test
  void aLaterStatusReplacesTheCopyOfAnEarlierOneAndHoldsBackNoReply() {
    long id = deliverReferral();
    setStatus(nurse, id, new StatusRequest(ReferralState.ARRIVED));
    setStatus(nurse, id, COMPLETED);
    assertThat(MessageInspector.listCopies(nurse.getStore())).hasSize(1);
    assertThat(readSentStatus(id)).isEqualTo(NoteStatus.NONE);
    network.runFor(StatusSender.MAX_TRAVEL_MICROS + Micros.HOUR);
    assertThat(MessageInspector.listCopies(nurse.getStore())).isEmpty();

    TestApp.sendNote(nurse, worker, "reply");
    network.runSessions(nurse, worker);
    assertThat(TestApp.readTexts(worker)).containsExactly("reply");
    assertThat(readSentStatus(id)).isEqualTo(NoteStatus.NONE);

    setStatus(nurse, id, COMPLETED);
    network.runSessions(nurse, worker);
    assertThat(readSentStatus(id).statements())
        .extracting(NoteStatus.Statement::state)
        .containsExactly(ReferralState.SEEN, ReferralState.ARRIVED, ReferralState.COMPLETED);
    assertThat(TestApp.readInbox(nurse).get(0).status().statements())
        .extracting(NoteStatus.Statement::delivered)
        .containsExactly(false, true, true);
  }

  @Test
  void anEarlierOutcomeMustNameWhatItReplacesOnAnyMember() {
    authority.createFacility("clinic", nurse, colleague);
    NoteRequest referral =
        new NoteRequest("clinic", new byte[1], Priority.URGENT, Micros.DAY, "", null);
    long id = worker.call(services -> services.messages().send(referral)).messageId();
    network.runSessions(worker, nurse, colleague);
    long wrongId = setStatus(nurse, id, COMPLETED).listValid().get(1).id();
    network.runSessions(worker, nurse, colleague);
    assertThat(readSentStatus(id).findOpenFollowUp()).isEqualTo(FOLLOW_UP_DAY);

    assertThatThrownBy(
            () -> setStatus(colleague, id, new StatusRequest(ReferralState.DID_NOT_ARRIVE)))
        .isInstanceOf(RequestRejectedException.class)
        .hasMessageContaining(MessageIds.format(wrongId));
    setStatus(
        colleague,
        id,
        new StatusRequest(ReferralState.DID_NOT_ARRIVE, "", null, List.of(wrongId), null));
    network.runSessions(nurse, colleague, worker);

    assertThat(readSentStatus(id).findState()).isEqualTo(ReferralState.DID_NOT_ARRIVE);
    assertThat(readSentStatus(id).findOpenFollowUp()).isNull();
    assertThat(TestApp.readInbox(nurse).get(0).status().findState())
        .isEqualTo(ReferralState.DID_NOT_ARRIVE);
  }

  @Test
  void aRepeatWithItsKeyDoesNotUndoACorrection() {
    long id = deliverReferral();
    StatusRequest arrived = new StatusRequest(ReferralState.ARRIVED, "", null, List.of(), "key");
    long wrongId = setStatus(nurse, id, arrived).listValid().get(1).id();
    setStatus(nurse, id, new StatusRequest(ReferralState.SEEN, "", null, List.of(wrongId), null));

    assertThat(setStatus(nurse, id, arrived).findState()).isEqualTo(ReferralState.SEEN);
  }

  @Test
  void aRestoredSenderGetsItsStatusesAgain() {
    long id = deliverReferral();
    MemoryStore backup = worker.getStore().takeSnapshot();
    setStatus(nurse, id, COMPLETED);
    network.runSessions(nurse, worker);

    worker.restoreDisk(backup);
    worker.boot();
    network.runSessions(worker, nurse, worker);

    assertThat(readSentStatus(id).findState()).isEqualTo(ReferralState.COMPLETED);
  }

  @Test
  void deletionErasesTheInstructionsAtEachEndAndKeepsTheState() {
    long id = deliverReferral();
    setStatus(nurse, id, COMPLETED);
    new TestInbox(nurse).deleteEntry(1);
    network.runSessions(nurse, worker);
    assertThat(readSentStatus(id).listValid().get(1).instructions())
        .isEqualTo(COMPLETED.instructions());

    worker.call(
        services -> {
          services.messages().deleteSentNote(id);
          return true;
        });

    for (NoteStatus status :
        List.of(readSentStatus(id), TestApp.readInbox(nurse).get(0).status())) {
      assertThat(status.findState()).isEqualTo(ReferralState.COMPLETED);
      assertThat(status.statements()).allMatch(statement -> statement.instructions().isEmpty());
    }
  }

  @Test
  void aStatusThatIsSentAgainAfterItsNotesDeletionSaysThatItHadInstructions() {
    long id = deliverReferral();
    MemoryStore backup = worker.getStore().takeSnapshot();
    TestApp.sendNote(worker, carrier, "a commit that the backup lacks");
    setStatus(nurse, id, COMPLETED);
    new TestInbox(nurse).deleteEntry(1);

    worker.restoreDisk(backup);
    worker.boot();
    network.runSessions(worker, nurse, worker);

    assertThat(readSentStatus(id).statements())
        .extracting(NoteStatus.Statement::instructionsErased)
        .containsExactly(false, true);
  }

  @Test
  void anOutcomeOfANoteThatItsSenderHasDeletedIsNotConfirmed() {
    long id = deliverReferral();
    worker.call(
        services -> {
          services.messages().deleteSentNote(id);
          return true;
        });

    setStatus(nurse, id, COMPLETED);
    network.runSessions(nurse, worker);

    assertThat(readSentStatus(id).findState()).isEqualTo(ReferralState.COMPLETED);
    assertThat(TestApp.readInbox(nurse).get(0).status().statements())
        .noneMatch(NoteStatus.Statement::delivered);
  }

  @Test
  void aDeviceThatIsNoRecipientCannotStateAStatus() {
    long id = deliverReferral();
    byte[] facts =
        Facts.NONE.withVersion(Fact.STATUS, 1, ReferralState.COMPLETED.getCode()).encode();
    NoteHeader header =
        new NoteHeader(
            new StreamId(carrier.getIndex(), 1, worker.getIndex(), 1),
            Epochs.NONE,
            0,
            0,
            Priority.ROUTINE,
            60,
            ExpiryBounds.NONE,
            HeaderExtension.ofStatus());
    SealedNote forged =
        carrier.call(
            services ->
                new NoteCipher(Internals.getKernel(services), services.membership())
                    .sealAlone(
                        header,
                        worker.getIdentity().getMember(),
                        NoteEnvelope.encodeStatus(id, facts)));
    carrier.call(
        services -> {
          Kernel kernel = Internals.getKernel(services);
          new CopyBuffer(kernel, services.membership().getOwnIndexes(), true, new ChangeQueue())
              .addCopy(
                  new Copy(forged, Age.ZERO, kernel.getClock().getAgeMicros()),
                  forged,
                  2,
                  NoteEvent.CopyHeld.Cause.CREATED,
                  NoteEvent.CopyHeld.NO_PEER);
          return true;
        });
    carrier.restartProcess();

    network.runSessions(carrier, worker);

    assertThat(readSentStatus(id)).isEqualTo(NoteStatus.NONE);
    assertThat(TestApp.getTokenCount(carrier, forged.getMessageId())).isEqualTo(2);
  }

  private long deliverReferral() {
    long id = TestApp.sendNote(worker, nurse, "fever", Priority.URGENT);
    network.runSessions(worker, nurse);
    return id;
  }

  private static NoteStatus setStatus(TestDevice member, long messageId, StatusRequest request) {
    return member.call(
        services -> {
          ReceivedNotes inbox = services.messages().getInbox();
          long index = Objects.requireNonNull(inbox.findEntry(messageId)).index();
          return inbox.setStatus(index, request, messageId).status();
        });
  }

  private NoteStatus readSentStatus(long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().getStatuses().getStatus(entry));
  }

  private List<Long> listOverdueIds() {
    return worker.read(services -> services.messages().listOverdue(0, 100)).stream()
        .map(OutboxEntry::messageId)
        .toList();
  }
}
