package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.testing.TestDevice;

/** A note that an app tried to send to the facility, and what has been observed of it. */
final class FacilityNote {
  final int serial;
  final TestDevice sender;
  final NoteRequest request;
  final long expiryMicros;

  /** The members that have ever had the note or its tombstone. */
  final Set<TestDevice> holders = new HashSet<>();

  /** The commits that appended the note or its tombstone, at any member. */
  final List<Commit> appendCommits = new ArrayList<>();

  /** Whether two disks have had one of those commits at the same time. */
  boolean replicated;

  final Set<TestDevice> tombstoneHolders = new HashSet<>();

  /** The devices that deleted the note while their own roster did not have them as members. */
  final Set<TestDevice> localDeleters = new HashSet<>();

  boolean deletedByMember;
  boolean readByMember;
  boolean acceptedByMember;

  /** The last note in the sender's outbox, which must come first. */
  @Nullable FacilityNote parent;

  /** The three values are 0 until the note is saved. */
  long messageId;

  long incarnation;
  long sequence;
  Commit saveCommit = Commit.ROOT;
  @Nullable Cancellation cancellation;

  /** Whether the sender has run on a disk from between the note's saving and its cancellation. */
  boolean cancellationUndone;

  /** Whether any member has appended a gap for the note. */
  boolean gapAppended;

  /** The sender's roster version when it last had the note without {@code single_member}. */
  int rosterVersion;

  /** Whether {@code single_member} has been reported for the note, and was true then. */
  boolean singleMemberVerified;

  FacilityNote(int serial, TestDevice sender, NoteRequest request, long submittedMicros) {
    this.serial = serial;
    this.sender = sender;
    this.request = request;
    expiryMicros = submittedMicros + request.ttlMicros();
  }

  List<FacilityNote> listAncestors() {
    List<FacilityNote> ancestors = new ArrayList<>();
    for (FacilityNote ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
      if (ancestor.cancellation == null) {
        ancestors.add(ancestor);
      }
    }
    return ancestors;
  }

  boolean isCoveredBy(InboxEntry entry) {
    return entry.sender().index() == sender.getIndex()
        && entry.incarnation() == incarnation
        && entry.sequence() <= sequence
        && sequence <= entry.lastSequence();
  }

  @Override
  public String toString() {
    return "note %d from %s (%d, %d), expiring at %d us, had by %s, %s"
        .formatted(serial, sender, incarnation, sequence, expiryMicros, holders, cancellation);
  }
}
