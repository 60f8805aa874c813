package org.vikela.core.message.inbox;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.StaleStoreException;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.HeldPosition;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.CommitCounter;

/** Compares this disk with what the headers of arriving notes state about its earlier receipts. */
public record RestoreDetector(Membership membership, Incarnations incarnations, Inbox inbox) {

  /**
   * Does nothing if the sender of {@code header} is revoked, or {@code isAuthentic} fails.
   *
   * @throws StaleStoreException if {@code header} shows that this handset has had a later disk
   */
  public void requireLatestDisk(NoteHeader header, BooleanSupplier isAuthentic) {
    StreamId stream = header.stream();
    Long incarnation =
        membership.findFacility(stream.destination()) == null
            ? findLostIncarnationOfDevice(header)
            : findLostIncarnationOfMember(header);
    if (incarnation != null
        && membership.getStanding(stream.sender(), stream.senderIncarnation()) != Standing.REVOKED
        && isAuthentic.getAsBoolean()) {
      throw incarnations.createFenceAbove(incarnation);
    }
  }

  private @Nullable Long findLostIncarnationOfDevice(NoteHeader header) {
    long addressed = header.stream().destinationIncarnation();
    return incarnations.mayHaveHad(addressed)
            || (addressed == getOwnIncarnation() && inbox.lacksReceiptedNote(header))
        ? addressed
        : null;
  }

  private @Nullable Long findLostIncarnationOfMember(NoteHeader header) {
    Member self = membership.getSelf();
    for (HeldPosition held : HeldPosition.listIn(header)) {
      long named = held.disk().incarnation();
      if (held.disk().deviceIndex() == self.index()
          && named >= getOwnIncarnation()
          && named - self.getFirstIncarnation() < CommitCounter.MAX_VALUE / 2
          && (named > getOwnIncarnation()
              || !inbox
                  .getLog()
                  .hasArrived(held.position().source(), held.position().sequence()))) {
        return named;
      }
    }
    return null;
  }

  private long getOwnIncarnation() {
    return incarnations.getIncarnation(membership.getSelf());
  }
}
