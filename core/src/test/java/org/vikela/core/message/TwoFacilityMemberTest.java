package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** An onward referral from the clinic to a hospital, of which the night nurse is also a member. */
class TwoFacilityMemberTest extends FacilityFixture {
  private static final String HOSPITAL = "hospital";

  private final TestDevice doctor = newNurse;
  private long referralId;
  private long onwardId;

  @BeforeEach
  void sendOnwardReferral() {
    authority.createFacility(HOSPITAL, nightNurse, doctor);
    referralId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    onwardId = sendReply(dayNurse, HOSPITAL, referralId);
  }

  @Test
  void replyIsSharedWithTheFacilityOfTheAnsweredNote() {
    network.runSessions(dayNurse, nightNurse, doctor);

    long replyId = sendReply(nightNurse, worker.getDeviceId(), onwardId);
    network.runSessions(dayNurse, nightNurse, doctor);

    assertThat(listReadableReplyIds(doctor, onwardId)).containsExactly(replyId);
    assertThat(listReadableReplyIds(dayNurse, referralId)).isEmpty();
  }

  @Test
  void retractionOfAnOwnOnwardReferralIsSharedWithTheFirstFacility() {
    long ownId = sendReply(nightNurse, HOSPITAL, referralId);
    network.runSessions(dayNurse, nightNurse);

    long retractionId = TestApp.retractNote(nightNurse, ownId, "wrong patient");
    network.runSessions(dayNurse, nightNurse);

    assertThat(listReadableReplyIds(dayNurse, referralId)).containsExactly(ownId, retractionId);
  }

  @Test
  void deletionErasesTheSharedCopyOnThisMemberOnly() {
    network.runSessions(dayNurse, nightNurse);
    assertThat(listReadableReplyIds(nightNurse, referralId)).containsExactly(onwardId);

    new TestInbox(nightNurse).deleteEntry(2);
    addMember(carrier);
    network.runSessions(carrier, nightNurse, dayNurse, carrier, nightNurse);

    assertThat(listReadableReplyIds(nightNurse, referralId)).isEmpty();
    assertThat(listReadableReplyIds(carrier, referralId)).containsExactly(onwardId);
  }

  @Test
  void sharedCopyIsRefusedAfterAColleaguesDeletion() {
    network.runSessions(dayNurse, doctor);
    new TestInbox(doctor).deleteEntry(1);

    network.runSessions(doctor, nightNurse, dayNurse);

    assertThat(listReadableReplyIds(nightNurse, referralId)).isEmpty();
  }

  private static long sendReply(TestDevice member, String destination, long answeredId) {
    NoteRequest request =
        NoteRequest.of(destination, "reply".getBytes(UTF_8), Priority.URGENT)
            .withReferences(answeredId, null);
    return member.call(services -> services.messages().send(request)).messageId();
  }

  private static List<Long> listReadableReplyIds(TestDevice member, long noteId) {
    return member.read(
        services ->
            services.messages().listMemberReplyIds(noteId).stream()
                .filter(replyId -> Objects.nonNull(services.messages().findMemberReply(replyId)))
                .toList());
  }
}
