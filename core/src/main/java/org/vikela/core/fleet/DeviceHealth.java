package org.vikela.core.fleet;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What a device states about itself. It names no note, correspondent or content.
 *
 * <p>The encoding is positional, with durations in minutes, because its size limits how often a
 * device reports. Tagged fields follow, which older releases skip.
 *
 * @param batteryPercent what is left of the radio's budget; null if that has no limit
 * @param relayedCount the copies that it holds for other senders
 * @param release the version of the software
 * @param outageMicros the duration of its recent {@link Heartbeat.Outage}, or 0 if there was none
 * @param gateways one for each of its narrowband modems
 */
public record DeviceHealth(
    @Nullable Integer batteryPercent,
    OutboxSummary outbox,
    int relayedCount,
    String release,
    int rosterVersion,
    long outageMicros,
    List<GatewayHealth> gateways) {
  static final int FULL_PERCENT = 100;

  private static final int FAILED_URGENT_TAG = 1;
  private static final int OUTAGE_TAG = 2;
  private static final int GATEWAY_TAG = 7;
  private static final int UNSEEN_TAG = 9;

  /** Describes a device that has no narrowband modem. */
  public DeviceHealth(
      @Nullable Integer batteryPercent,
      OutboxSummary outbox,
      int relayedCount,
      String release,
      int rosterVersion,
      long outageMicros) {
    this(
        batteryPercent,
        outbox,
        relayedCount,
        release,
        rosterVersion,
        outageMicros,
        Collections.emptyList());
  }

  static DeviceHealth decode(byte[] content) {
    ByteReader reader = new ByteReader(content);
    int batteryCode = reader.readBounded(FULL_PERCENT + 1);
    int delayCode = reader.readBounded(Integer.MAX_VALUE);
    int pendingCount = reader.readBounded(Integer.MAX_VALUE);
    int urgentCount = reader.readBounded(Integer.MAX_VALUE);
    long oldestMicros = reader.readBounded(Integer.MAX_VALUE) * Micros.MINUTE;
    int relayedCount = reader.readBounded(Integer.MAX_VALUE);
    String release = reader.readString();
    int rosterVersion = reader.readBounded(Member.MAX_VERSION);
    FieldReader fields = new FieldReader(reader);
    return new DeviceHealth(
        batteryCode == 0 ? null : batteryCode - 1,
        new OutboxSummary(
            pendingCount,
            urgentCount,
            oldestMicros,
            fields.hasField(FAILED_URGENT_TAG)
                ? fields.getBounded(FAILED_URGENT_TAG, Integer.MAX_VALUE)
                : 0,
            delayCode == 0 ? null : (delayCode - 1) * Micros.MINUTE,
            fields.hasField(UNSEEN_TAG) ? fields.getBounded(UNSEEN_TAG, Integer.MAX_VALUE) : 0),
        relayedCount,
        release,
        rosterVersion,
        fields.hasField(OUTAGE_TAG)
            ? fields.getBounded(OUTAGE_TAG, Integer.MAX_VALUE) * Micros.MINUTE
            : 0,
        fields.listBytes(GATEWAY_TAG).stream()
            .map(GatewayHealth::decode)
            .collect(Collectors.toList()));
  }

  byte[] encode() {
    Long delayMicros = outbox.receiptDelayMicros();
    ByteWriter writer =
        new ByteWriter()
            .writeVarint(batteryPercent == null ? 0 : batteryPercent + 1L)
            .writeVarint(delayMicros == null ? 0 : delayMicros / Micros.MINUTE + 1)
            .writeVarint(outbox.pendingCount())
            .writeVarint(outbox.urgentCount())
            .writeVarint(outbox.oldestMicros() / Micros.MINUTE)
            .writeVarint(relayedCount)
            .writeString(release)
            .writeVarint(rosterVersion);
    FieldWriter fields =
        new FieldWriter(writer)
            .writeNonZero(FAILED_URGENT_TAG, outbox.failedUrgentCount())
            .writeNonZero(UNSEEN_TAG, outbox.unseenCount())
            .writeNonZero(OUTAGE_TAG, outageMicros / Micros.MINUTE);
    gateways.forEach(gateway -> fields.writeBytes(GATEWAY_TAG, gateway.encode()));
    return fields.toByteArray();
  }
}
