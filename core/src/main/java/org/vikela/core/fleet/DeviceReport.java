package org.vikela.core.fleet;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.api.OutboxSummary;

/**
 * What headquarters knows of one device.
 *
 * @param latest null if the present handset has never been heard of
 */
public record DeviceReport(Member member, @Nullable Observation latest, Holdings holdings) {
  /**
   * The device's latest statement.
   *
   * @param age the time since the device made it
   * @param transitMicros a lower bound on the time that it took to arrive
   * @param peakAgeMicros the age that its statements usually reach before newer ones replace them
   */
  public record Observation(DeviceHealth health, Age age, long transitMicros, long peakAgeMicros) {
    /** Returns the reported outbox, with the age that its oldest note has now. */
    public OutboxSummary getOutbox() {
      OutboxSummary reported = health.outbox();
      return new OutboxSummary(
          reported.pendingCount(),
          reported.urgentCount(),
          reported.pendingCount() == 0 ? 0 : reported.oldestMicros() + age.estimateMicros(),
          reported.failedUrgentCount(),
          reported.receiptDelayMicros(),
          reported.unseenCount());
    }
  }

  boolean hasUrgentProblem() {
    return latest != null
        && latest.health().outbox().failedUrgentCount() + latest.health().outbox().unseenCount()
            > 0;
  }

  /** Returns a lower bound on the time since the last report, or {@link Long#MAX_VALUE}. */
  long getSilenceMicros() {
    return latest == null ? Long.MAX_VALUE : latest.age().minimumMicros();
  }
}
