package org.vikela.core.discovery.predict;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Divides the search for visits that are too rare to keep clocks aligned. The hamlet listens and
 * its possible visitors beacon, so they meet at any phase. Both can afford that for half of the
 * day.
 */
public final class RareLinkSearch {
  /** A hamlet's effort in busy hours, while it does not know the hours of its visits. */
  private static final double UNKNOWN_BUSY_WEIGHT = 0.2;

  /** Two outside meetings this far apart show an ordinary link. */
  private static final long MIN_ORDINARY_GAP_MICROS = 10 * Micros.MINUTE;

  private static final long MAX_ORDINARY_GAP_MICROS = 12 * Micros.HOUR;

  private final int villageIndex;
  private final VillageLinks links;
  private final VillageIsolation isolation;
  private final ContactPredictor predictor;

  public RareLinkSearch(
      Member self, List<Member> members, VillageIsolation isolation, ContactPredictor predictor) {
    villageIndex = self.villageIndex();
    links = new VillageLinks(self, members);
    this.isolation = isolation;
    this.predictor = predictor;
  }

  public void advanceTime(long elapsedMicros) {
    links.advanceTime(elapsedMicros);
  }

  /** Returns from 0 to 1 how hard to listen for visitors {@code aheadMicros} from now. */
  public double predictListeningWeight(long aheadMicros) {
    if (!isolation.isHamlet()) {
      return 0;
    }
    double relativeRate = predictor.predictRelativeRate(aheadMicros);
    if (getVisitHours() == VisitHours.UNKNOWN && !VisitHours.QUIET.includes(relativeRate)) {
      return UNKNOWN_BUSY_WEIGHT;
    }
    return getVisitHours().includes(relativeRate) ? 1 : 0;
  }

  /** Returns whether to beacon for a hamlet {@code aheadMicros} from now. */
  public boolean isBeaconingNeeded(long aheadMicros) {
    return !isolation.isHamlet()
        && links.isVisitPossible(aheadMicros, predictor.predictRelativeRate(aheadMicros));
  }

  public void writeReport(ByteWriter writer) {
    links.writeState(writer);
    writer.writeBoolean(isolation.isHamlet());
    if (isolation.isHamlet()) {
      getVisitHours().write(writer);
    }
  }

  /** Reads the report of {@code peer}, before the isolation estimate has counted the meeting. */
  public void mergeReport(ByteReader reader, Member peer) {
    links.mergeState(reader, peer.villageIndex());
    VisitHours hamletHours = reader.readBoolean() ? VisitHours.read(reader) : null;
    if (peer.villageIndex() == villageIndex) {
      return;
    }
    links.markMet(peer.villageIndex());
    // In the first week, members of a small village with an ordinary link may underestimate it.
    if (hamletHours != null
        && (isolation.isMature() || links.isGateway() || !links.isLinked(peer.villageIndex()))) {
      links.markLinked(peer.villageIndex());
      links.startGateway(hamletHours);
    }
    // One meeting in the first days is no link: the clocks will still change and drift apart.
    long gapMicros = isolation.getVisitAgeMicros();
    if (isolation.isEstablished()
        || (gapMicros > MIN_ORDINARY_GAP_MICROS && gapMicros < MAX_ORDINARY_GAP_MICROS)) {
      links.markLinked(villageIndex);
    }
  }

  public void saveState(ByteWriter writer) {
    links.writeState(writer);
  }

  public void restoreState(ByteReader reader) {
    links.mergeState(reader, villageIndex);
  }

  private VisitHours getVisitHours() {
    return isolation.getVisitHourRate() > 0
            && isolation.getVisitAgeMicros() < VisitHours.VALID_MICROS
        ? VisitHours.classifyVisit(isolation.getVisitHourRate())
        : VisitHours.UNKNOWN;
  }
}
