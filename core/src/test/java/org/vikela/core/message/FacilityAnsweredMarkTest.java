package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.Release050Records;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class FacilityAnsweredMarkTest extends FacilityFixture {
  @Test
  void followUpToAnOwnNoteSetsNoMark() {
    long noteId = sendMembersNote();

    sendReply(dayNurse, CLINIC, noteId);

    assertThat(getMarks(nightNurse).read()).isFalse();
    assertAnswered(false);
  }

  @Test
  void retractedFollowUpKeepsTheMarkOfAColleaguesReplyToTheFacility() {
    long noteId = sendMembersNote();
    long followUpId = sendReply(dayNurse, CLINIC, noteId);
    sendReply(nightNurse, CLINIC, noteId);

    TestApp.retractNote(dayNurse, followUpId, "");

    assertAnswered(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleaguesReplyToTheFacilityKeepsTheMarkUntilItIsRetracted(boolean concurrent) {
    addMember(newNurse);
    long noteId = sendNote(newNurse, "Which dose?", Priority.URGENT, Micros.DAY);
    network.runFor(Micros.MINUTE);
    network.runSessions(newNurse, dayNurse, nightNurse);
    long wrongId = sendReply(dayNurse, newNurse.getDeviceId(), noteId);
    if (concurrent) {
      // The second reply gives the cleared mark a higher version than that of the colleague.
      TestApp.retractNote(
          dayNurse, sendUncopiedReply(dayNurse, newNurse.getDeviceId(), noteId), "");
      TestApp.retractNote(dayNurse, wrongId, "");
    }
    long validId = sendReply(nightNurse, CLINIC, noteId);
    TestApp.retractNote(dayNurse, wrongId, "");
    assertAnswered(true);

    TestApp.retractNote(nightNurse, validId, "");
    assertAnswered(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleaguesReplyFromBeforeTheUpgradeKeepsTheMarkUntilItIsRetracted(boolean copied) {
    long noteId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    long wrongId = sendReply(dayNurse, worker.getDeviceId(), noteId);
    long validId = sendUncopiedReply(nightNurse, worker.getDeviceId(), noteId);
    if (copied) {
      copyItems();
    }
    dropLaterFacts(dayNurse, nightNurse);

    TestApp.retractNote(dayNurse, wrongId, "");
    assertThat(getMarks(dayNurse).answered()).as("answered after a retraction").isEqualTo(copied);
    assertAnswered(true);

    TestApp.retractNote(nightNurse, validId, "");
    // Release 0.5.0 states no fact about a retracted reply.
    dropLaterFacts(nightNurse);
    assertAnswered(false);
  }

  @Test
  void concurrentRetractionsOfRepliesToTheFacilityClearTheMark() {
    addMember(newNurse);
    long noteId = sendNote(newNurse, "Which dose?", Priority.URGENT, Micros.DAY);
    network.runFor(Micros.MINUTE);
    network.runSessions(newNurse, dayNurse, nightNurse);
    long dayReplyId = sendReply(dayNurse, CLINIC, noteId);
    long nightReplyId = sendReply(nightNurse, CLINIC, noteId);

    TestApp.retractNote(dayNurse, dayReplyId, "");
    TestApp.retractNote(nightNurse, nightReplyId, "");

    assertAnswered(false);
  }

  @Test
  void colleaguesNoteToAThirdPartyKeepsNoMark() {
    long noteId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    long replyId = sendReply(dayNurse, worker.getDeviceId(), noteId);
    sendReply(nightNurse, carrier.getDeviceId(), noteId);

    TestApp.retractNote(dayNurse, replyId, "");

    assertAnswered(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleaguesCommentAndItsRetractionKeepAManualMark(boolean toFacility) {
    long noteId = markNoteAfterARetractedReply();

    long commentId = sendReply(nightNurse, toFacility ? CLINIC : carrier.getDeviceId(), noteId);
    assertAnswered(true);

    TestApp.retractNote(nightNurse, commentId, "");
    assertAnswered(true);
  }

  @Test
  void commentThatIsDeletedBeforeItIsCopiedKeepsAManualMark() {
    long noteId = markNoteAfterARetractedReply();
    long commentId = sendUncopiedReply(nightNurse, carrier.getDeviceId(), noteId);
    network.runSessions(nightNurse, carrier);
    nightNurse.call(
        services -> {
          services.messages().deleteSentNote(commentId);
          return commentId;
        });

    copyItems();

    assertThat(getMarks(dayNurse).answered()).as("the manual mark").isTrue();
  }

  @Test
  void replyToTheFacilityAnswersTheNoteOfAFormerMember() {
    long noteId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    long replyId = sendReply(dayNurse, worker.getDeviceId(), noteId);
    removeMember(dayNurse, worker);
    network.runSessions(dayNurse, worker);

    sendReply(worker, CLINIC, replyId);

    assertThat(getMarks(worker).answered()).isTrue();
  }

  private static void dropLaterFacts(TestDevice... members) {
    for (TestDevice member : members) {
      member.call(
          services -> {
            Release050Records.dropLaterFacts(
                Internals.getKernel(services).getTransaction(),
                services.messages().getInboxLog(),
                services.membership());
            return services;
          });
      member.boot();
    }
  }

  private long sendMembersNote() {
    long messageId = sendNote(dayNurse, "Which dose?", Priority.URGENT, Micros.DAY);
    copyItems();
    return messageId;
  }

  private long sendReply(TestDevice sender, String destination, long answeredId) {
    long messageId = sendUncopiedReply(sender, destination, answeredId);
    copyItems();
    return messageId;
  }

  private static long sendUncopiedReply(TestDevice sender, String destination, long answeredId) {
    NoteRequest request =
        NoteRequest.of(destination, new byte[1], Priority.URGENT).withReferences(answeredId, null);
    return sender.call(services -> services.messages().send(request)).messageId();
  }

  private long markNoteAfterARetractedReply() {
    long noteId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    TestApp.retractNote(dayNurse, sendReply(dayNurse, worker.getDeviceId(), noteId), "");
    assertAnswered(false);
    dayNurse.call(
        services ->
            services
                .messages()
                .getInbox()
                .markEntry(1, new InboxMarks.Update(null, true, null, null)));
    return noteId;
  }

  private void copyItems() {
    network.runFor(Micros.MINUTE);
    network.runSessions(dayNurse, nightNurse, dayNurse);
  }

  private void assertAnswered(boolean expected) {
    copyItems();
    assertThat(List.of(dayNurse, nightNurse))
        .map(member -> getMarks(member).answered())
        .containsOnly(expected);
  }

  private static InboxMarks getMarks(TestDevice device) {
    return TestApp.readInbox(device).get(0).marks();
  }
}
