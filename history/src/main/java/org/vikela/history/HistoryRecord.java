package org.vikela.history;

import java.util.List;

/**
 * One entry of a part file. Records may be written in any order and to any part, and a repeated
 * record counts once. A {@code refusal} is the device's reason, or empty if it accepted.
 */
public sealed interface HistoryRecord {
  /** The time of something that did not happen. */
  long NEVER = Long.MAX_VALUE;

  /** A record about one device, written by the machine that runs it. */
  sealed interface DeviceRecord extends HistoryRecord {
    int device();
  }

  /**
   * The events of one durable commit. A device's commits are ordered by time, then ordinal.
   *
   * @param ordinal counts the device's recorded commits from 1, so that a lost one is detected; it
   *     may restart from a lower value at a commit that contains {@link CommitEvent.Fenced}
   */
  record Commit(int device, long timeMicros, long ordinal, byte[] encodedEvents)
      implements DeviceRecord {
    public static Commit of(
        int device, long timeMicros, long ordinal, List<? extends CommitEvent> events) {
      return new Commit(device, timeMicros, ordinal, HistoryFormat.EVENTS.encodeAll(events));
    }

    public List<CommitEvent> decodeEvents() {
      return HistoryFormat.EVENTS.decodeAll(encodedEvents);
    }
  }

  /**
   * The workload submitted a row of {@code notes.csv}. A refused note has no message id.
   *
   * @param reserved ignored; it keeps the positional encoding of release 0.5.0 readable
   */
  record NoteSubmitted(
      int device,
      long timeMicros,
      int rowIndex,
      int destination,
      boolean urgent,
      long ttlMicros,
      int bodyDigest,
      long messageId,
      String refusal,
      int reserved)
      implements DeviceRecord {
    public NoteSubmitted(
        int device,
        long timeMicros,
        int rowIndex,
        int destination,
        boolean urgent,
        long ttlMicros,
        int bodyDigest,
        long messageId,
        String refusal) {
      this(
          device,
          timeMicros,
          rowIndex,
          destination,
          urgent,
          ttlMicros,
          bodyDigest,
          messageId,
          refusal,
          0);
    }
  }

  /** The workload submitted a row of {@code files.csv}. */
  record FileSubmitted(
      int device, long timeMicros, int rowIndex, String fileId, long title, String refusal)
      implements DeviceRecord {}

  /** The workload submitted a row of {@code requests.csv}. */
  record RequestSubmitted(
      int device, long timeMicros, int rowIndex, long title, long ttlMicros, String refusal)
      implements DeviceRecord {}

  /** A fault began. {@code kind} is spelled as in {@code faults.csv}. */
  record FaultInjected(
      int device, long timeMicros, String kind, long durationMicros, long valueMicros)
      implements DeviceRecord {}

  /**
   * The programme replaced or revoked a device's handset, whose disk is thereby lost.
   *
   * @param nextIncarnation that of the new handset, or {@code Long.MAX_VALUE} if there is none
   */
  record HandsetWithdrawn(int device, long timeMicros, long nextIncarnation)
      implements DeviceRecord {}

  /** The size of a device's tables, other than file content, at the end of a period. */
  record StateSampled(int device, long timeMicros, long stateBytes, List<TableSize> tables)
      implements DeviceRecord {
    /** The keys and values of a table that is not empty. */
    public record TableSize(int tableId, long rowCount, long byteCount) {}
  }

  /**
   * A pairwise contact of the trace ended.
   *
   * @param heardMicros when either side first heard the other, or {@link #NEVER}
   */
  record ContactEnded(int deviceA, int deviceB, long startMicros, long endMicros, long heardMicros)
      implements HistoryRecord {}

  /**
   * A link closed. Byte counts are unscaled sums of both directions.
   *
   * @param openMicros the end of link set-up
   * @param payloadAirMicros the channel time that note and chunk bodies took
   * @param lastPayloadMicros the end of the last frame with payload, or {@code openMicros}
   */
  record SessionEnded(
      int deviceA,
      int deviceB,
      long openMicros,
      long closeMicros,
      long controlBytes,
      long payloadBytes,
      long payloadAirMicros,
      long lastPayloadMicros,
      boolean inGathering)
      implements HistoryRecord {}

  /** A device got a note's receipt from {@code peer}. Paced runs only; a kill may lose it. */
  record ReceiptReceived(int device, long timeMicros, long messageId, int peer)
      implements DeviceRecord {}

  /** The energy of one charge period. Of several records of a period, the largest counts. */
  record EnergyPeriod(
      int device, long startMicros, long endMicros, double budgetJoules, double spentJoules)
      implements DeviceRecord {}

  /**
   * A device's totals since the start; the latest record counts. One at or after the end of the run
   * states that the device has finished.
   */
  record DeviceTotals(
      int device,
      long timeMicros,
      long exhaustedMicros,
      long notScanningMicros,
      double discoveryJoules,
      double transferJoules,
      long controlBytes,
      long peakStateBytes)
      implements DeviceRecord {}

  /**
   * What a device has sent and received on uplinks since the start, with headers; the latest record
   * counts. A device with no such traffic has none.
   */
  record UplinkTotals(int device, long timeMicros, long byteCount) implements DeviceRecord {}

  /** A device's narrowband modem, and the channel of {@code links.csv} that it is on. */
  record ModemInstalled(int device, int modemIndex, String channel, double bitsPerSecond)
      implements DeviceRecord {}

  /** A narrowband modem transmitted a frame. {@code airMicros} includes the preamble. */
  record FrameTransmitted(
      int device, long startMicros, int modemIndex, long airMicros, int byteCount)
      implements DeviceRecord {
    public long getEndMicros() {
      return startMicros + airMicros;
    }
  }

  /**
   * The frames of {@code sender} that reached a modem in the stay that ended at {@code timeMicros}.
   *
   * @param lostCount those that the link lost, or that came while the modem was off
   * @param collidedCount the others that overlapped another frame or the modem's own
   */
  record FramesArrived(
      int device,
      long timeMicros,
      int modemIndex,
      int sender,
      long heardCount,
      long lostCount,
      long collidedCount)
      implements DeviceRecord {}

  /** The device has stopped, and {@code lastOrdinal} is that of its last commit, or 0. */
  record CommitsEnded(int device, long lastOrdinal) implements DeviceRecord {}

  /** The device's machine joined the run at {@code endMicros} with an empty disk. */
  record HistoryLost(int device, long endMicros) implements DeviceRecord {}

  /** A device missed all or part of a contact or gathering, because a replayer was unreachable. */
  record StaySkipped(int device, long startMicros, long endMicros) implements HistoryRecord {}

  /** A machine's run ended with no submission of this row of the scenario file {@code table}. */
  record RowUnsubmitted(int device, String table, int rowIndex) implements DeviceRecord {}

  /** What the attendees of a gathering transmitted on all channels. Adverts are control. */
  record GatheringEnded(
      String place,
      long startMicros,
      long endMicros,
      int deviceCount,
      long controlAirMicros,
      long payloadAirMicros,
      long controlBytes,
      long payloadBytes)
      implements HistoryRecord {}
}
