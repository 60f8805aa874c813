package org.vikela.core.message.relay;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.inbox.CoverageIndex;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.wire.ByteWriter;

/** Creates the {@link Holding}s of the receipts that this device issues. */
public final class OwnHoldings {
  private final Membership membership;
  private final Incarnations incarnations;
  private @Nullable CoverageIndex index;

  /** The member whose word the running merge is, as a roster index. */
  private int colleagueIndex = Rumor.NO_PEER;

  OwnHoldings(Membership membership, Incarnations incarnations) {
    this.membership = membership;
    this.incarnations = incarnations;
  }

  /** The inbox needs the receipts to load, so its index is set afterwards. */
  void setIndex(CoverageIndex index) {
    this.index = index;
  }

  /** Runs {@code merger}. Each second receipt that it issues names {@code memberIndex} too. */
  public void runWithColleague(int memberIndex, Runnable merger) {
    colleagueIndex = memberIndex;
    try {
      merger.run();
    } finally {
      colleagueIndex = Rumor.NO_PEER;
    }
  }

  /** Returns this disk, in its present membership of {@code facility}. */
  Holder getHolder(int facility) {
    return incarnations.getHolder(membership.getSelf(), facility);
  }

  /** Returns the holding for a receipt of an attachment. */
  Holding createHolding(int facility) {
    Member colleague =
        colleagueIndex == Rumor.NO_PEER ? null : membership.findMember(colleagueIndex);
    return new Holding(getHolder(facility))
        .withColleague(colleague == null ? null : incarnations.getHolder(colleague, facility));
  }

  /** Returns the holding for the second receipt of the note with {@code header}. */
  Holding createHolding(NoteHeader header) {
    Holding holding = createHolding(header.stream().destination());
    return new Holding(holding.holder(), holding.colleague(), encodeCoverage(header));
  }

  /**
   * Returns the holding for the first receipt of the note or fragment with {@code header}. A
   * personal note's stream names its holder, so it needs one only to cover earlier incarnations, or
   * to tell the sender of an urgent note that a status will follow.
   */
  @Nullable Holding findFirstHolding(NoteHeader header) {
    int destination = header.stream().destination();
    byte[] coverage = encodeCoverage(header);
    return destination != membership.getSelf().index()
            || header.priority() == Priority.URGENT
            || coverage.length > 0
        ? new Holding(getHolder(destination), null, coverage)
        : null;
  }

  private byte[] encodeCoverage(NoteHeader header) {
    Member self = membership.getSelf();
    boolean personal = header.stream().destination() == self.index();
    if (index == null
        || header.isFragment()
        || (personal && incarnations.getIncarnation(self) == self.getFirstIncarnation())) {
      return new byte[0];
    }
    ByteWriter memberships = new ByteWriter();
    for (Member facility : membership.listFacilities(self.index())) {
      memberships.writeVarint(facility.index());
      memberships.writeVarint(getHolder(facility.index()).joinedGeneration());
    }
    List<Coverage> coverages = index.listCoverages(header, memberships.toByteArray());
    coverages.removeIf(coverage -> personal && coverage.anchor() == null);
    return Coverage.encodeAll(coverages);
  }
}
