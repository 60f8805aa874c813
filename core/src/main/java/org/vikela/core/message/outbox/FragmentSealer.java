package org.vikela.core.message.outbox;

import java.util.List;
import java.util.function.ToIntFunction;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;

/** Seals the fragments of own attachments into the buffer. */
final class FragmentSealer {
  private final Kernel kernel;
  private final Membership membership;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final SentAttachments sent;

  FragmentSealer(
      Kernel kernel,
      Membership membership,
      OutboxLog log,
      PendingNotes pending,
      SentAttachments sent) {
    this.kernel = kernel;
    this.membership = membership;
    this.log = log;
    this.pending = pending;
    this.sent = sent;
  }

  /** Returns the stream that decides whether the fragments of {@code note} are deliverable. */
  StreamId findStream(SentNote note) {
    return sent.findFragmentStream(note.getMessageId(), note.header().stream());
  }

  /** Seals {@code fragments} with all their tokens. */
  void sealFragments(List<Fragment> fragments) {
    sealFragments(fragments, fragment -> Priority.ROUTINE.getCopyLimit(kernel.getSettings()));
  }

  /**
   * Seals {@code fragments}, which are of one attachment and in order, under a key of their own.
   */
  void sealFragments(List<Fragment> fragments, ToIntFunction<Fragment> tokenCounter) {
    SentNote note = fragments.isEmpty() ? null : log.findById(fragments.get(0).messageId());
    Member destination =
        note == null ? null : membership.findMember(note.header().stream().destination());
    if (note == null || destination == null) {
      return;
    }
    StreamId stream =
        new StreamId(
            membership.getSelf().index(),
            kernel.getIncarnation(),
            destination.index(),
            findStream(note).destinationIncarnation());
    // The indexes are nonces, so the attachment must not share the context of the stream's notes.
    NoteCipher cipher = new NoteCipher(kernel, membership);
    for (Fragment fragment : fragments) {
      NoteHeader header =
          new NoteHeader(
              stream,
              Epochs.NONE,
              fragment.index(),
              0,
              Priority.ROUTINE,
              fragment.ttlSeconds(),
              ExpiryBounds.NONE,
              HeaderExtension.ofFragment());
      SealedNote sealed =
          cipher.seal(header, destination, NoteEnvelope.ofFragment(fragment).encode());
      sent.addSealedForm(fragment, sealed.hash());
      pending.addCopy(sealed, note.getSavedMicros(), tokenCounter.applyAsInt(fragment));
    }
  }
}
