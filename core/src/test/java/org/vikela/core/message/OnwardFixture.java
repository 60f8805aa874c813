package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** A clinic with two members sends a worker's referral on to a hospital with two. */
abstract class OnwardFixture {
  static final String CLINIC = "clinic";
  static final String HOSPITAL = "hospital";
  static final String TEXT = "Baraka Ouma, 3 years, convulsions";
  static final Attachment PHOTO = TestAttachments.createPhoto("rash.jpg", 20_000);
  static final StatusRequest COMPLETED =
      new StatusRequest(ReferralState.COMPLETED, "Amoxicillin", 20_908L, List.of(), null);

  final TestNetwork network = new TestNetwork(1, 6, NoteFixture.SETTINGS);
  final TestAuthority authority = new TestAuthority(network);
  final TestDevice worker = network.getDevice(0);
  final TestDevice nurse = network.getDevice(1);
  final TestDevice colleague = network.getDevice(2);
  final TestDevice doctor = network.getDevice(3);
  final TestDevice intern = network.getDevice(4);
  final TestDevice specialist = network.getDevice(5);
  final Member clinic = authority.createFacility(CLINIC, nurse, colleague);
  final Member hospital = authority.createFacility(HOSPITAL, doctor, intern);

  long referralId;
  long onwardId;

  void deliverOnward() {
    referralId =
        send(
            worker,
            NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT)
                .withAuthor("Halima")
                .withAttachments(List.of(PHOTO)));
    network.runSessions(worker, nurse);
    onwardId = sendOnward(nurse, referralId, HOSPITAL, null);
    network.runSessions(nurse, doctor);
  }

  static long send(TestDevice sender, NoteRequest request) {
    return sender.call(services -> services.messages().send(request)).messageId();
  }

  static long sendOnward(
      TestDevice member, long messageId, String destination, @Nullable String key) {
    NoteRequest request =
        new NoteRequest(destination, new byte[0], Priority.URGENT, 3 * Micros.DAY, "", key);
    return member
        .call(
            services -> {
              ReceivedNotes inbox = services.messages().getInbox();
              return inbox.sendOnward(inbox.findEntry(messageId).index(), request, 0, messageId);
            })
        .messageId();
  }

  static void setStatus(TestDevice member, long messageId, StatusRequest request) {
    new TestInbox(member)
        .runAction(
            inbox -> inbox.setStatus(inbox.findEntry(messageId).index(), request, messageId));
  }

  NoteStatus readWorkersStatus() {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, referralId);
    return worker.read(services -> services.messages().getStatuses().getStatus(entry));
  }

  Optional<Onward.Kind> findWarning(TestDevice reader) {
    return findWarning(reader, onwardId);
  }

  static Optional<Onward.Kind> findWarning(TestDevice reader, long messageId) {
    return reader.read(
        services -> Optional.ofNullable(services.messages().findOriginWarning(messageId)));
  }
}
