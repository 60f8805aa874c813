package org.vikela.cli.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.vikela.cli.blackbox.log.Event;

/**
 * The latest deadline of one device's items; the validator applies each item's own. It is measured
 * on the device's clock, which lags the wall clock on a busy machine.
 */
final class OutcomeDeadline {
  /** The devices' clocks at virtual time 0. */
  private static final long SCENARIO_START_MILLIS =
      Instant.parse("2027-01-04T00:00:00Z").toEpochMilli();

  /** The longest lifetime that can end in a run, 15 wall seconds, and 5 for its report. */
  private static final long EXPIRY_WALL_MILLIS = 20_000;

  /** A charge sets the countdown to three days. */
  private static final long MIN_CHARGE_INCREASE_SECONDS = TimeUnit.DAYS.toSeconds(1);

  private final LoadContext context;
  private final String device;
  private long latestTimestampMillis = SCENARIO_START_MILLIS;
  private long untilChargeSeconds;
  private boolean recoveryEnded;

  /** A lower bound of the device's clock at the latest status. */
  private long clockMillis;

  OutcomeDeadline(LoadContext context, String device) {
    this.context = context;
    this.device = device;
  }

  /** Returns a lower bound of the time between two values of the countdown to the next charge. */
  static long computeMinElapsedMillis(long previousSeconds, long currentSeconds) {
    boolean charged = currentSeconds - previousSeconds >= MIN_CHARGE_INCREASE_SECONDS;
    return TimeUnit.SECONDS.toMillis(
        charged ? previousSeconds : Math.max(0, previousSeconds - currentSeconds));
  }

  /** Records a time that the device's clock has shown, and returns it. */
  long recordTimestamp(long timeMillis) {
    latestTimestampMillis = Math.max(latestTimestampMillis, timeMillis);
    return timeMillis;
  }

  /** Records the status, whose only clock is the countdown to the next charge. */
  boolean hasPassed() throws IOException, InterruptedException {
    RecordingClient.Reply reply =
        context.client().sendRequest(device, "/v1/status", RecordingClient.createRequest());
    if (!reply.isSuccess()) {
      return false;
    }
    long previousSeconds = untilChargeSeconds;
    JsonNode status = reply.parseJson();
    untilChargeSeconds = status.requiredAt("/battery/until_charge_s").asLong();
    long stepMillis = computeMinElapsedMillis(previousSeconds, untilChargeSeconds);
    clockMillis = Math.max(latestTimestampMillis, clockMillis + stepMillis);

    RunPlan plan = context.plan();
    long pacedMillis =
        context.getStartMillis() + (clockMillis - SCENARIO_START_MILLIS) / plan.speed;
    context
        .log()
        .appendEvent(
            new Event.StatusRead(reply.call(), status.required("epoch").asLong(), pacedMillis));
    if (!recoveryEnded
        && pacedMillis - TimeUnit.SECONDS.toMillis(plan.recoverySeconds)
            >= context.getLoadEndMillis()) {
      recoveryEnded = true;
      context.log().appendEvent(new Event.RecoveryEnded(reply.call()));
    }
    // A lagging device adds its lag to a lifetime, which can then outlast the recovery.
    return recoveryEnded
        && pacedMillis - EXPIRY_WALL_MILLIS >= context.client().getLastWriteMillis(device);
  }
}
