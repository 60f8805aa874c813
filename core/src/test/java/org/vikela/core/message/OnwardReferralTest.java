package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestSettings;

/** A reply to another facility reaches a member who already has the clinic's shared copy of it. */
class OnwardReferralTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 20_000);
  private static final String LAB = "lab";

  private final TestDevice technician = secondCarrier;
  private long referralId;
  private long replyId;

  @BeforeEach
  void shareReply() {
    authority.createFacility(LAB, technician);
    referralId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    dayNurse.setSettings(TestSettings.create(TestSettings.SPRAY_AND_WAIT, 2));
    dayNurse.boot();
    NoteRequest request =
        NoteRequest.of(LAB, "onward referral".getBytes(UTF_8), Priority.URGENT)
            .withReferences(referralId, null)
            .withAttachments(List.of(PHOTO));
    replyId = dayNurse.call(services -> services.messages().send(request)).messageId();
    // The carrier takes the only spare token, so the night nurse gets only the shared copy.
    network.runSessions(carrier, dayNurse, nightNurse);
    assertThat(readPhoto(nightNurse)).isEqualTo(PHOTO.getContent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachmentFromTheSenderReachesTheOtherMembers(boolean copyErased) {
    joinLab(copyErased);

    network.runSessions(dayNurse, nightNurse, technician);

    assertThat(readPhoto(nightNurse)).isEqualTo(PHOTO.getContent());
    assertThat(readPhoto(technician)).isEqualTo(PHOTO.getContent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachmentFromAColleagueSurvivesThatColleaguesWipe(boolean copyErased) {
    joinLab(copyErased);
    network.runSessions(dayNurse, technician, nightNurse);
    wipeDevice(technician);

    network.runSessions(nightNurse, technician, nightNurse);

    assertThat(readPhoto(technician)).isEqualTo(PHOTO.getContent());
  }

  @Test
  void deletedReplyRefusesItsAttachmentAfterAnErasedCopy() {
    joinLab(true);
    network.runSessions(dayNurse, technician);
    new TestInbox(technician).deleteEntry(1);

    network.runSessions(technician, nightNurse, carrier);

    assertThat(readPhoto(nightNurse)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answerJoinsTheConversationWhicheverArrivesFirst(boolean answerFirst) {
    network.runSessions(dayNurse, technician);
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[1], Priority.URGENT).withReferences(replyId, null);
    long answerId = technician.call(services -> services.messages().send(request)).messageId();
    if (answerFirst) {
      wipeDevice(nightNurse);
    }

    network.runSessions(dayNurse, technician, dayNurse, nightNurse, dayNurse, nightNurse);

    for (long messageId : List.of(referralId, answerId)) {
      assertThat(listConversation(nightNurse, messageId)).containsExactly(referralId, answerId);
    }
  }

  @Test
  void replyFromADeviceThatNobodyAskedStaysOutOfTheConversation() {
    addMember(newNurse);
    network.runSessions(dayNurse, newNurse);
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[1], Priority.URGENT).withReferences(referralId, null);
    newNurse.call(services -> services.messages().send(request));

    network.runSessions(newNurse, nightNurse);

    assertThat(new TestInbox(nightNurse).listKinds()).hasSize(2);
    assertThat(listConversation(nightNurse, referralId)).containsExactly(referralId);
  }

  @Test
  void deletedReferralKeepsItsConversation() {
    new TestInbox(dayNurse).deleteEntry(1);

    List<NoteRef> notes =
        dayNurse.read(services -> services.messages().getConversations().listNotes(referralId));

    assertThat(notes).containsExactly(new NoteRef(true, 1), new NoteRef(false, 1));
  }

  private static List<Long> listConversation(TestDevice member, long messageId) {
    return member.read(
        services ->
            services.messages().getConversations().listNotes(messageId).stream()
                .map(note -> services.messages().getInbox().getEntry(note.index()).messageId())
                .toList());
  }

  private void joinLab(boolean copyErased) {
    if (copyErased) {
      new TestInbox(nightNurse).deleteEntry(1);
    }
    authority.getAuthority().addFacilityMembers(LAB, List.of(nightNurse.getDeviceId()));
    authority.pushRoster(dayNurse, nightNurse, technician);
  }

  private byte @Nullable [] readPhoto(TestDevice member) {
    return TestAttachments.readContent(member, new AttachmentId(dayNurse.getIndex(), replyId, 0));
  }
}
