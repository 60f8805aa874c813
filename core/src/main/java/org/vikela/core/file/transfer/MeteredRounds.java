package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.function.LongSupplier;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;

/**
 * Decides when a metered session has another round, and whether that needs summaries. A change of
 * the catalog always crosses. Summaries do only while an end wants a title, so a hub's downloads
 * cost its other sites nothing.
 */
final class MeteredRounds {
  /** Demands expire, and a restored catalog is confirmed by a round after a timeout. */
  private static final long REFRESH_MICROS = Micros.HOUR;

  private final LocalFiles files;
  private final SummaryExchange summaries;
  private final DeviceClock clock;
  private final LongSupplier newsCounter;
  private long checkedNewsCount = -1;
  private long roundMicros;
  private boolean holdingsUnreported;
  private BitSet statedSlots = new BitSet();

  /**
   * The titles that the peer has asked for, and that this end could not serve in the last round.
   */
  private BitSet unservedSlots = new BitSet();

  /** {@code newsCounter} changes whenever another session may have changed demands or holdings. */
  MeteredRounds(
      LocalFiles files, SummaryExchange summaries, DeviceClock clock, LongSupplier newsCounter) {
    this.files = files;
    this.summaries = summaries;
    this.clock = clock;
    this.newsCounter = newsCounter;
    roundMicros = clock.getMonotonicMicros();
  }

  /** Returns whether this end needs the summaries of the round that is starting. */
  boolean needsSummaries() {
    statedSlots = summaries.listWantedSlots();
    return holdingsUnreported || !statedSlots.isEmpty();
  }

  /** The peer keeps a title for this end until a summary lists it. */
  void onDownloadCompleted() {
    holdingsUnreported = true;
  }

  void onRoundClosed(boolean withSummaries) {
    roundMicros = clock.getMonotonicMicros();
    if (withSummaries && holdingsUnreported) {
      BitSet unstatedSlots = files.getCopies().listSlots(Copy::isWhole);
      unstatedSlots.andNot(summaries.getStatedHoldings());
      holdingsUnreported = !unstatedSlots.isEmpty();
    }
    unservedSlots = new BitSet();
    FileSummary summary = summaries.findPeerSummary();
    if (withSummaries && summary != null) {
      summary.demands().forEach(demand -> unservedSlots.set(demand.slot()));
      unservedSlots.andNot(summaries.getStatedHoldings());
      holdingsUnreported |= unservedSlots.intersects(files.getCopies().listSlots(Copy::isWhole));
    }
  }

  /**
   * Returns whether to open a round although the catalog has not changed. Without news it takes
   * constant time.
   *
   * @param downloading whether this end is fetching from the peer
   */
  boolean isRoundDue(boolean downloading) {
    if (clock.getMonotonicMicros() - roundMicros >= REFRESH_MICROS
        || (holdingsUnreported && !downloading)) {
      return true;
    }
    long newsCount = newsCounter.getAsLong() + files.getChangeCount();
    if (newsCount == checkedNewsCount || downloading) {
      return false;
    }
    checkedNewsCount = newsCount;
    BitSet wantedSlots = summaries.listWantedSlots();
    FileSummary summary = summaries.findPeerSummary();
    // News may have freed the space for a title that the peer holds.
    return (!wantedSlots.isEmpty() && !wantedSlots.equals(statedSlots))
        || (summary != null && wantedSlots.intersects(summary.held()))
        || (!unservedSlots.isEmpty()
            && unservedSlots.intersects(files.getCopies().listSlots(Copy::isWhole)));
  }
}
