package org.vikela.replay.handset;

import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;

/** An event of the scenario that takes effect in the device's own process. */
public sealed interface Operation {
  /** Returns whether this copies or replaces the disk, so that no later commit may precede it. */
  default boolean isDiskOperation() {
    return this instanceof TakeSnapshot
        || this instanceof RestoreSnapshot
        || this instanceof WipeDisk
        || this instanceof ReplaceHandset;
  }

  /** Sends a note through the device's API. */
  record SendNote(Note note) implements Operation {}

  /** Publishes a title, or sends an alert, through the device's API. */
  record PublishFile(Publication publication) implements Operation {}

  /** Requests a title through the device's API. */
  record RequestFile(FileRequest request) implements Operation {}

  /** Declares a trip through the device's API, if its user is one who does. */
  record DeclareTrip(PlannedTrip trip) implements Operation {}

  /** Copies the disk for the one later {@link RestoreSnapshot} with this id. */
  record TakeSnapshot(int snapshotId) implements Operation {}

  /** Replaces the disk with an earlier copy. */
  record RestoreSnapshot(int snapshotId) implements Operation {}

  /** Replaces the disk with an empty one. */
  record WipeDisk() implements Operation {}

  /** Continues on a new handset, with an empty disk and a new commit counter. */
  record ReplaceHandset() implements Operation {}

  /** Imports the programme's present roster, as {@code program push} does. */
  record ImportRoster() implements Operation {}

  /** Marks every unread inbox entry as read, and accepts the quarantined ones. */
  record ReadInbox() implements Operation {}

  /** Records the size of each table, for the period that ends at {@code endMicros}. */
  record SampleState(long endMicros) implements Operation {}
}
