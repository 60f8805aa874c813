package org.vikela.core.file.transfer;

import org.vikela.core.file.model.FileInterest;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Neighborhood;
import org.vikela.core.session.Session;

/**
 * The default gate. Among n neighbors, a device downloads 1/n of what the channel carries on
 * average. A title larger than its credit is admitted at random, in proportion, so that only a few
 * transfers run at a time and each one finishes.
 */
public final class FairShareGate implements UnicastGate {
  /** Up to this many neighbors, contention costs less than an idle channel would. */
  private static final int MAX_UNLIMITED_NEIGHBORS = 12;

  /** The rest of the channel is left for notes and control. */
  private static final double CHANNEL_SHARE = 0.7;

  private static final long WINDOW_MICROS = 5 * Micros.MINUTE;

  private final Kernel kernel;
  private final Neighborhood neighborhood;
  private long updatedMicros;
  private int neighborCount;
  private double creditBytes;

  public FairShareGate(Kernel kernel, Neighborhood neighborhood) {
    this.kernel = kernel;
    this.neighborhood = neighborhood;
    updatedMicros = kernel.getClock().getMonotonicMicros();
  }

  @Override
  public boolean shouldDownload(Session session, FileInterest interest) {
    updateCredit();
    if (neighborCount <= MAX_UNLIMITED_NEIGHBORS) {
      creditBytes = 0;
      return true;
    }
    boolean admitted =
        creditBytes > 0 && kernel.getRandom().nextDouble() * interest.missingBytes() < creditBytes;
    creditBytes = Math.max(0, creditBytes - interest.missingBytes());
    return admitted;
  }

  private void updateCredit() {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    if (nowMicros > updatedMicros) {
      neighborCount = neighborhood.listHeardWithin(WINDOW_MICROS).size();
      double seconds = Math.min(WINDOW_MICROS, nowMicros - updatedMicros) / (double) Micros.SECOND;
      creditBytes +=
          CHANNEL_SHARE
              * kernel.getSettings().radio().link().bytesPerSecond()
              * seconds
              / (1 + neighborCount);
      updatedMicros = nowMicros;
    }
  }
}
