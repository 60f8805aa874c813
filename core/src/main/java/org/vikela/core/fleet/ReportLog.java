package org.vikela.core.fleet;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The latest authentic report of each subject, at headquarters. It is read from flash on demand.
 */
final class ReportLog {
  private static final Table TABLE = new Table(62, "fleet_report");

  /** A replayed report is recognized if it is from one of this many of its origin's last epochs. */
  private static final int MAX_EPOCH_COUNT = 64;

  private static final int GENERATION_TAG = 1;
  private static final int CONTENT_TAG = 2;
  private static final int TRANSIT_TAG = 3;
  private static final int STAMP_TAG = 4;
  private static final int EPOCH_TAG = 5;
  private static final int SEQUENCES_TAG = 6;
  private static final int PEAK_AGE_TAG = 7;
  private static final int SILENCES_TAG = 8;

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private BiConsumer<Report, Age> reportListener = (report, age) -> {};

  ReportLog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    transaction = kernel.getTransaction();
    if (kernel.isCheckpointLost()) {
      // The stamps may lie in the age clock's future, where the reports would not age.
      deleteReports();
    }
  }

  /** Passes each report that {@link #addReport} stores to {@code listener}. */
  void setReportListener(BiConsumer<Report, Age> listener) {
    reportListener = listener;
  }

  void deleteReports() {
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> transaction.writeDeferred(TABLE, key, null));
  }

  /** Stores {@code report} unless it is forged, replayed or superseded; returns whether it did. */
  boolean addReport(Report report, Age age) {
    Member origin = membership.findMember(report.getOriginIndex());
    if (origin == null || !origin.isActiveDevice() || !kernel.hasSpareSpace()) {
      return false;
    }
    FieldReader row = findRow(origin, report.subject());
    Map<Long, Long> sequencesByEpoch = readSequences(row);
    Long knownSequence = sequencesByEpoch.remove((long) report.epoch());
    // No counter orders two epochs: a wiped or restored device cannot know its highest value.
    // Minimum ages omit a carrier's downtime, so they would make an old report the younger one.
    boolean superseded =
        row != null
            && row.getVarint(EPOCH_TAG) != report.epoch()
            && (getAge(row).estimateMicros() < age.estimateMicros()
                || (knownSequence != null && age.unmeasured()));
    if (superseded
        || (knownSequence != null && report.sequence() <= knownSequence)
        || !report.isAuthentic(Report.deriveKey(membership, origin))) {
      return false;
    }
    ByteWriter sequences =
        new ByteWriter().writeVarint(report.epoch()).writeVarint(report.sequence());
    sequencesByEpoch.entrySet().stream()
        .limit(MAX_EPOCH_COUNT - 1L)
        .forEach(entry -> sequences.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    long nowMicros = kernel.getClock().getAgeMicros();
    SilenceHistory silences = recordSilence(row, age, nowMicros);
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(GENERATION_TAG, origin.generation())
            .writeBytes(CONTENT_TAG, report.content())
            .writeBytes(TRANSIT_TAG, age.write(new ByteWriter()).toByteArray())
            .writeVarint(STAMP_TAG, nowMicros)
            .writeVarint(PEAK_AGE_TAG, silences.getUsualMicros(nowMicros))
            .writeBytes(SILENCES_TAG, silences.encode())
            .writeVarint(EPOCH_TAG, report.epoch())
            .writeBytes(SEQUENCES_TAG, sequences.toByteArray());
    transaction.writeDeferred(TABLE, Report.encodeKey(report.subject()), fields.toByteArray());
    reportListener.accept(report, age);
    return true;
  }

  DeviceReport readReport(Member member) {
    FieldReader health = findRow(member, Report.toSubject(member.index(), Report.HEALTH_KIND));
    FieldReader holdings = findRow(member, Report.toSubject(member.index(), Report.HOLDINGS_KIND));
    return new DeviceReport(
        member,
        health == null ? null : decodeObservation(health),
        holdings == null ? Holdings.NONE : Holdings.decode(holdings.getBytes(CONTENT_TAG)));
  }

  private DeviceReport.@Nullable Observation decodeObservation(FieldReader row) {
    try {
      return new DeviceReport.Observation(
          DeviceHealth.decode(row.getBytes(CONTENT_TAG)),
          getAge(row),
          Age.read(row.getSection(TRANSIT_TAG)).minimumMicros(),
          row.getVarint(PEAK_AGE_TAG));
    } catch (MalformedDataException e) {
      // One device's invalid content must not hide the other devices.
      return null;
    }
  }

  /** Ignores the row of a handset that {@code origin} has replaced. */
  private @Nullable FieldReader findRow(Member origin, int subject) {
    byte[] row = transaction.get(TABLE, Report.encodeKey(subject));
    FieldReader fields = row == null ? null : new FieldReader(row);
    return fields != null && fields.getVarint(GENERATION_TAG) == origin.generation()
        ? fields
        : null;
  }

  /** Returns the history of {@code row}, with the silence that a report of {@code age} ends. */
  private SilenceHistory recordSilence(@Nullable FieldReader row, Age age, long nowMicros) {
    if (row == null) {
      return new SilenceHistory(nowMicros, age.minimumMicros());
    }
    SilenceHistory silences =
        row.hasField(SILENCES_TAG)
            ? new SilenceHistory(row.getSection(SILENCES_TAG))
            : new SilenceHistory(row.getVarint(STAMP_TAG), row.getVarint(PEAK_AGE_TAG));
    silences.addSilence(nowMicros, Math.max(getAge(row).minimumMicros(), age.minimumMicros()));
    return silences;
  }

  private Age getAge(FieldReader row) {
    return Age.read(row.getSection(TRANSIT_TAG))
        .add(kernel.getClock().getAgeSince(row.getVarint(STAMP_TAG)));
  }

  /** Returns the highest sequence of each epoch, the most recently seen first. */
  private static Map<Long, Long> readSequences(@Nullable FieldReader row) {
    Map<Long, Long> sequencesByEpoch = new LinkedHashMap<>();
    if (row != null) {
      for (ByteReader reader = row.getSection(SEQUENCES_TAG); reader.hasRemaining(); ) {
        sequencesByEpoch.put(reader.readVarint(), reader.readVarint());
      }
    }
    return sequencesByEpoch;
  }
}
