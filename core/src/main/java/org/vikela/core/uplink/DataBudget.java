package org.vikela.core.uplink;

import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Membership;
import org.vikela.core.session.ByteBudget;

/**
 * Divides the bytes of billed networks. Each use stops when the total reaches its share of the
 * limit, and a less valuable one stops sooner, so nothing can use up the share of urgent notes.
 */
final class DataBudget implements ByteBudget {
  static final long BYTES_PER_MEGABYTE = 1_000_000;

  private static final double TITLE_SHARE = 0.35;
  private static final double ATTACHMENT_SHARE = 0.55;
  private static final double ROUTINE_SHARE = 0.7;

  /** Polls bring urgent notes, receipts, revocations and alerts. */
  private static final double POLL_SHARE = 0.85;

  private final Membership membership;
  private final DataUsage usage;
  private boolean billed;

  DataBudget(Membership membership, DataUsage usage) {
    this.membership = membership;
    this.usage = usage;
  }

  boolean isBilled() {
    return billed;
  }

  void setBilled(boolean billed) {
    this.billed = billed;
  }

  void chargeBytes(long byteCount) {
    if (billed && byteCount > 0) {
      usage.addBytes(byteCount);
    }
  }

  long getLimitBytes() {
    Integer megabytes = usage.findLimitMegabytes();
    return BYTES_PER_MEGABYTE
        * (megabytes != null ? megabytes : membership.getSettings().dataBudgetMegabytes());
  }

  /** Returns what the rest of the budget pays for on a billed network. */
  UplinkStatus.Allowance getAllowance() {
    if (fitsShare(ATTACHMENT_SHARE, 0)) {
      return UplinkStatus.Allowance.NORMAL;
    } else if (fitsShare(ROUTINE_SHARE, 0)) {
      return UplinkStatus.Allowance.NOTES_ONLY;
    }
    return fitsShare(1, 0) ? UplinkStatus.Allowance.URGENT_ONLY : UplinkStatus.Allowance.EMPTY;
  }

  boolean allowsPolls() {
    return !billed || fitsShare(POLL_SHARE, 0);
  }

  @Override
  public boolean allowsUse(EnergyUse use) {
    double share =
        switch (use) {
          case URGENT_NOTES -> 1;
          case DELIVERIES, ROUTINE_NOTES -> ROUTINE_SHARE;
          default -> ATTACHMENT_SHARE;
        };
    return !billed || fitsShare(share, 0);
  }

  @Override
  public boolean allowsTitle(long byteCount) {
    return !billed || fitsShare(TITLE_SHARE, byteCount);
  }

  @Override
  public long getRemainingBytes() {
    return billed ? getLimitBytes() - usage.getWindowBytes() : Long.MAX_VALUE;
  }

  private boolean fitsShare(double share, long byteCount) {
    return usage.getWindowBytes() + byteCount < share * getLimitBytes();
  }
}
