package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class ConversationTest extends NoteFixture {
  @Test
  void repliesAreListedInOrderAtBothEndsFromAnyOfTheirIds() {
    long referralId = sendNote("referral");
    sendNote("another patient");
    network.runSessions(sender, destination);
    long replyId = deliverReply(destination, sender, referralId);
    long followUpId = deliverReply(sender, destination, replyId);
    for (long messageId : List.of(referralId, replyId, followUpId)) {
      assertThat(listNotes(sender, messageId)).containsExactly("out 1", "in 1", "out 3");
      assertThat(listNotes(destination, messageId)).containsExactly("in 1", "out 1", "in 3");
    }
    assertThat(listNotes(sender, 1)).isEmpty();
  }

  @Test
  void deviceThatIsNoPartyStartsASeparateConversation() {
    long referralId = sendNote("referral");
    network.runSessions(sender, destination);
    long consultationId = deliverReply(destination, carrier, referralId);
    deliverReply(carrier, destination, consultationId);
    long outsiderId = deliverReply(carrier, sender, consultationId);
    assertThat(listNotes(destination, referralId)).containsExactly("in 1", "out 1", "in 2");
    assertThat(listNotes(sender, referralId)).containsExactly("out 1");
    assertThat(listNotes(sender, outsiderId)).containsExactly("in 1");
  }

  @Test
  void onlyAReplyToTheSenderSetsAndKeepsTheAnsweredMark() {
    long referralId = sendNote("referral");
    network.runSessions(sender, destination);

    deliverReply(destination, carrier, referralId);
    assertThat(isAnswered()).as("answered after a note to a third party").isFalse();

    long replyId = deliverReply(destination, sender, referralId);
    assertThat(isAnswered()).isTrue();

    TestApp.retractNote(destination, replyId, "");
    assertThat(isAnswered()).as("answered after the retraction").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendOfARetractedReplyKeepsItsReferenceOnlyForTheSameDestination(boolean sameDestination) {
    long referralId = sendNote("referral");
    network.runSessions(sender, destination);
    long replyId = deliverReply(destination, sender, referralId);
    TestApp.retractNote(destination, replyId, "");
    TestDevice recipient = sameDestination ? sender : carrier;
    NoteRequest request =
        NoteRequest.of(recipient.getDeviceId(), new byte[1], Priority.ROUTINE)
            .withReferences(null, replyId);

    long resendId = destination.call(services -> services.messages().send(request)).messageId();
    network.runSessions(destination, recipient);

    assertThat(TestApp.getMessage(recipient, resendId).content().inReplyTo())
        .isEqualTo(sameDestination ? referralId : null);
    assertThat(isAnswered()).isEqualTo(sameDestination);
  }

  @Test
  void misaddressedReplyAnswersTheReferralOnceItIsResentToItsSender() {
    long referralId = sendNote("referral");
    network.runSessions(sender, destination);

    long resendId = redirectReply(destination, sender, referralId);

    assertThat(TestApp.getMessage(sender, resendId).content().inReplyTo()).isEqualTo(referralId);
    assertThat(isAnswered()).isTrue();
    TestApp.retractNote(destination, resendId, "");
    assertThat(isAnswered()).as("answered after the retraction").isFalse();
  }

  @Test
  void misaddressedFollowUpKeepsItsReferenceForTheDestinationOfTheFirstNote() {
    long referralId = sendNote("referral");

    long resendId = redirectReply(sender, destination, referralId);

    assertThat(TestApp.getMessage(destination, resendId).content().inReplyTo())
        .isEqualTo(referralId);
  }

  /** Sends a reply to the carrier, retracts it, and returns the id of its resend to {@code to}. */
  private long redirectReply(TestDevice from, TestDevice to, long answeredId) {
    long replyId = deliverReply(from, carrier, answeredId);
    TestApp.retractNote(from, replyId, "");
    NoteRequest request =
        NoteRequest.of(to.getDeviceId(), new byte[1], Priority.ROUTINE)
            .withReferences(null, replyId);
    long resendId = from.call(services -> services.messages().send(request)).messageId();
    network.runSessions(from, to);
    return resendId;
  }

  private boolean isAnswered() {
    return TestApp.readInbox(destination).get(0).marks().answered();
  }

  private long deliverReply(TestDevice from, TestDevice to, long answeredId) {
    NoteRequest request =
        NoteRequest.of(to.getDeviceId(), new byte[1], Priority.ROUTINE)
            .withReferences(answeredId, null);
    long messageId = from.call(services -> services.messages().send(request)).messageId();
    network.runSessions(from, to);
    return messageId;
  }

  private static List<String> listNotes(TestDevice device, long messageId) {
    return device.read(
        services -> {
          Conversations conversations = services.messages().getConversations();
          return conversations.listNotes(messageId).stream()
              .map(note -> (note.incoming() ? "in " : "out ") + note.index())
              .toList();
        });
  }
}
