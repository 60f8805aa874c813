package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestDevice;

/** A note that an app tried to send, and what has been observed of it. */
final class Submission {
  record SealedForm(
      long sealedId,
      long incarnation,
      long destinationIncarnation,
      long epoch,
      long sequence,
      Commit commit) {}

  final int serial;
  final TestDevice sender;
  final TestDevice destination;
  final NoteRequest request;
  final long submittedMicros;

  /** The latest outbox entry that the sender's app saw, and when; null until it is saved. */
  @Nullable OutboxEntry entry;

  long observedMicros;

  /** The last commit on the sender's disk when the app first saw the state of {@link #entry}. */
  Commit stateCommit = Commit.ROOT;

  boolean shown;
  @Nullable Cancellation cancellation;

  /** The last note to the same destination in the sender's outbox, which must come first. */
  @Nullable Submission parent;

  long epoch;

  /** By position and index, the last commit that stored each fragment at the destination. */
  final Map<List<Integer>, Commit> fragmentCommits = new HashMap<>();

  /** Each sealed form of the note, oldest first. */
  final List<SealedForm> forms = new ArrayList<>();

  /** Whether its showing was erased at a destination whose counter has been restored. */
  boolean showingErased;

  /** Whether that has happened since it was last shown. */
  boolean mayRepeat;

  /** Whether a disk fault removed the note from the sender's outbox. */
  boolean erased;

  Submission(
      int serial,
      TestDevice sender,
      TestDevice destination,
      NoteRequest request,
      long submittedMicros) {
    this.serial = serial;
    this.sender = sender;
    this.destination = destination;
    this.request = request;
    this.submittedMicros = submittedMicros;
  }

  long getExpiryMicros() {
    return submittedMicros + request.ttlMicros();
  }

  /** The tolerance is for the microsecond by which the age clock marks each outage. */
  boolean isAtLeastAsOldAs(Age age, long nowMicros) {
    return age.minimumMicros() <= nowMicros - submittedMicros + Micros.MILLISECOND;
  }

  boolean hasState(OutboxState state) {
    return entry != null && !erased && entry.state() == state;
  }

  @Override
  public String toString() {
    return "note "
        + serial
        + " from "
        + sender
        + " at "
        + submittedMicros
        + " us, shown "
        + shown
        + ", "
        + entry;
  }
}
