package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestDevice;

/** Sends notes of mixed sizes, priorities and lifetimes. A body starts with its serial. */
final class NoteWorkload {
  static final long MAX_TTL_MICROS = 4 * Micros.DAY;

  private final World world;
  private final List<Submission> submissions = new ArrayList<>();

  NoteWorkload(World world) {
    this.world = world;
  }

  List<Submission> getSubmissions() {
    return submissions;
  }

  /** Most notes continue an existing stream, so that they can overtake each other. */
  Submission sendRandomNote() {
    long ttlMicros =
        world.random.nextBoolean()
            ? MAX_TTL_MICROS
            : world.pickLogUniform(Micros.SECOND, MAX_TTL_MICROS);
    if (submissions.isEmpty() || world.random.nextInt(4) == 0) {
      TestDevice sender = world.pickDevice();
      return sendNote(sender, world.pickOtherDevice(sender), ttlMicros);
    }
    Submission earlier = world.pickFrom(submissions);
    return sendNote(earlier.sender, earlier.destination, ttlMicros);
  }

  /** Sends up to three notes in one stream, tries to cancel some, and returns the first. */
  Submission sendAndCancelNotes() {
    List<Submission> sent = new ArrayList<>(List.of(sendRandomNote()));
    for (int count = world.random.nextInt(3); count > 0; count--) {
      sent.add(sendNote(sent.get(0).sender, sent.get(0).destination, MAX_TTL_MICROS));
    }
    for (Submission note : sent) {
      if (note.entry != null && world.random.nextBoolean()) {
        Cancellation.scheduleCall(world, note.sender, note.entry.messageId());
      }
    }
    return sent.get(0);
  }

  Submission sendNote(TestDevice sender, TestDevice destination, long ttlMicros) {
    int serial = submissions.size();
    byte[] body =
        new byte[(int) world.pickLogUniform(2L * Integer.BYTES, NoteRequest.MAX_BODY_BYTES)];
    world.random.nextBytes(body);
    ByteBuffer.wrap(body).putInt(serial);
    Priority priority = world.random.nextInt(3) == 0 ? Priority.URGENT : Priority.ROUTINE;
    NoteRequest request =
        new NoteRequest(destination.getDeviceId(), body, priority, ttlMicros, "", "key-" + serial)
            .withAttachments(AttachmentChecker.createAttachments(serial));
    Submission submission =
        new Submission(
            serial,
            sender,
            destination,
            world.requestEditor.apply(sender, request),
            world.network.getNowMicros());
    submissions.add(submission);
    Optional<OutboxEntry> answer =
        world.tryCall(sender, services -> saveNote(services, submission));
    if (answer.isPresent() && submission.entry == null) {
      submission.entry = answer.get();
      submission.observedMicros = submission.submittedMicros;
    }
    return submission;
  }

  private OutboxEntry saveNote(Services services, Submission note) {
    note.epoch = services.status().getEpoch();
    note.parent =
        submissions.stream()
            .filter(
                other ->
                    other.sender.equals(note.sender)
                        && other.destination.equals(note.destination)
                        && !other.forms.isEmpty())
            .filter(
                other ->
                    Member.getGenerationOf(other.forms.get(0).incarnation())
                        == services.membership().getSelf().generation())
            .filter(
                other -> services.messages().findOutboxEntry(other.forms.get(0).sealedId()) != null)
            .reduce((first, second) -> second)
            .orElse(null);
    return services.messages().send(note.request);
  }
}
