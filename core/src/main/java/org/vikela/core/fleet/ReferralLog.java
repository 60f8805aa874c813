package org.vikela.core.fleet;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Months;
import org.vikela.core.message.api.ReferralTally;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Each device's {@link ReferralHistory}, at headquarters. It is read from flash on demand. */
final class ReferralLog {
  private static final Table TABLE = new Table(1041, "referral_history");

  /** A tally is ignored if its month is further than this from the date that its age implies. */
  private static final long DATE_TOLERANCE_MILLIS = 2 * Micros.DAY / Micros.MILLISECOND;

  private final Kernel kernel;
  private final Membership membership;
  private final Messages messages;
  private long nextOwnSaveMicros = Long.MIN_VALUE;
  private long reuseMicros;

  ReferralLog(Kernel kernel, Membership membership, Messages messages) {
    this.kernel = kernel;
    this.membership = membership;
    this.messages = messages;
  }

  /** Returns this device's report, which is empty while it has no tally. */
  byte[] encodeOwnTally() {
    ReferralTally tally = messages.findReferralTally();
    reuseMicros = tally == null ? 0 : tally.computeReuseMicros();
    return tally == null ? new byte[0] : tally.write(new ByteWriter()).toByteArray();
  }

  /** Returns for how long the last {@link #encodeOwnTally} may be repeated despite a change. */
  long getReuseMicros() {
    return reuseMicros;
  }

  /** Takes an authentic {@code report} of any kind that supersedes the earlier ones. */
  void addReport(Report report, Age age) {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    if (nowMicros >= nextOwnSaveMicros) {
      nextOwnSaveMicros = nowMicros + Micros.DAY;
      saveHistory(membership.getSelf().index(), findHistory(membership.getSelf()));
    }
    int origin = report.getOriginIndex();
    if (report.subject() != Report.toSubject(origin, Report.REFERRALS_KIND)) {
      return;
    }
    ReferralTally tally;
    try {
      tally = ReferralTally.read(new ByteReader(report.content()));
    } catch (MalformedDataException e) {
      // The device then counts as missing.
      return;
    }
    long nowMillis = kernel.getClock().getReading().wallMillis();
    long earliestMillis =
        nowMillis - age.estimateMicros() / Micros.MILLISECOND - DATE_TOLERANCE_MILLIS;
    if (tally.month() >= Months.getMonth(earliestMillis)
        && tally.month() <= Months.getMonth(nowMillis + DATE_TOLERANCE_MILLIS)) {
      saveHistory(origin, ReferralHistory.addTally(readHistory(origin), tally));
    }
  }

  /** Returns null if {@code device} has never reported its referrals. */
  @Nullable ReferralHistory findHistory(Member device) {
    ReferralHistory stored = readHistory(device.index());
    ReferralTally own =
        device.index() == membership.getSelf().index() ? messages.findReferralTally() : null;
    return own == null ? stored : ReferralHistory.addTally(stored, own);
  }

  private @Nullable ReferralHistory readHistory(int deviceIndex) {
    byte[] row = kernel.getTransaction().get(TABLE, Report.encodeKey(deviceIndex));
    return row == null ? null : ReferralHistory.decode(row);
  }

  private void saveHistory(int deviceIndex, @Nullable ReferralHistory history) {
    if (history != null) {
      kernel.getTransaction().writeDeferred(TABLE, Report.encodeKey(deviceIndex), history.encode());
    }
  }
}
