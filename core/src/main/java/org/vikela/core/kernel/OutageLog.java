package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The time that the age clock did not count: what the wall clock showed for each outage, and what
 * peers have proved. Positions are values of the age clock. Queries for a position after the last
 * outage cost O(1).
 */
final class OutageLog {
  private static final Table TABLE = new Table(71, "outage_log");
  private static final byte[] KEY = {0};

  /** The limit on outages, and on proofs. Beyond it, the two oldest are merged. */
  private static final int MAX_ENTRIES = 128;

  private static final int OUTAGE_TAG = 1;
  private static final int PROOF_TAG = 2;
  private static final int DATE_LOSS_TAG = 3;
  private static final int START_TAG = 1;
  private static final int END_TAG = 2;
  private static final int SECONDS_TAG = 3;
  private static final int UNMEASURED_TAG = 4;

  /** The part of an outage beyond its whole seconds. */
  private static final int MILLIS_TAG = 5;

  private static final long MILLIS_PER_SECOND = Micros.SECOND / Micros.MILLISECOND;

  /** The age clock stood still after {@code startMicros}, for about {@code millis}. */
  private record Outage(long startMicros, long millis, boolean unmeasured) {}

  /** Between the two positions, the age clock missed at least {@code seconds}. */
  private record Proof(long startMicros, long endMicros, long seconds) {}

  private final List<Outage> outages = new ArrayList<>();

  /** In order of their starts. */
  private final List<Proof> proofs = new ArrayList<>();

  /** For each start of a proof, the greatest sum of disjoint proofs from there on. */
  private final TreeMap<Long, Long> provenSecondsByStart = new TreeMap<>();

  /** The start of the latest reboot that lost the date, or 0. */
  private long dateLossMicros;

  private boolean unsaved;

  OutageLog(StoreReader store) {
    byte[] row = store.get(TABLE, KEY);
    FieldReader fields = new FieldReader(row == null ? new byte[0] : row);
    dateLossMicros = fields.getVarint(DATE_LOSS_TAG, 0);
    for (FieldReader outage : fields.listFields(OUTAGE_TAG)) {
      outages.add(
          new Outage(
              outage.getVarint(START_TAG),
              outage.getVarint(SECONDS_TAG) * MILLIS_PER_SECOND + outage.getVarint(MILLIS_TAG, 0),
              outage.getBoolean(UNMEASURED_TAG)));
    }
    for (FieldReader proof : fields.listFields(PROOF_TAG)) {
      proofs.add(
          new Proof(
              proof.getVarint(START_TAG), proof.getVarint(END_TAG), proof.getVarint(SECONDS_TAG)));
    }
    indexProofs();
  }

  void addOutage(long startMicros, long millis, boolean unmeasured) {
    outages.add(new Outage(startMicros, millis, unmeasured));
    if (outages.size() > MAX_ENTRIES) {
      Outage oldest = outages.remove(0);
      Outage next = outages.get(0);
      outages.set(
          0,
          new Outage(
              next.startMicros, oldest.millis + next.millis, oldest.unmeasured || next.unmeasured));
    }
    unsaved = true;
  }

  /** Records that the date was corrected, so it may have been wrong when the last outage ended. */
  void markLastUnmeasured() {
    if (!outages.isEmpty()) {
      Outage last = outages.remove(outages.size() - 1);
      addOutage(last.startMicros, last.millis, true);
    }
  }

  void recordDateLoss(long startMicros) {
    dateLossMicros = startMicros;
    unsaved = true;
  }

  boolean hasDateLossSince(long startMicros) {
    return dateLossMicros != 0 && dateLossMicros >= startMicros;
  }

  /** Returns whether the proof raises any lower bound. */
  boolean addProof(long startMicros, long endMicros, long seconds) {
    if (!hasOutageSince(startMicros) || seconds <= getProvenSeconds(startMicros)) {
      return false;
    }
    proofs.add(new Proof(startMicros, endMicros, seconds));
    proofs.sort(Comparator.comparingLong(Proof::startMicros));
    if (proofs.size() > MAX_ENTRIES) {
      Proof oldest = proofs.remove(0);
      Proof next = proofs.get(0);
      long mergedSeconds =
          oldest.endMicros <= next.startMicros
              ? oldest.seconds + next.seconds
              : Math.max(oldest.seconds, next.seconds);
      proofs.set(
          0,
          new Proof(oldest.startMicros, Math.max(oldest.endMicros, next.endMicros), mergedSeconds));
    }
    indexProofs();
    unsaved = true;
    return true;
  }

  long getLastProofMicros() {
    return proofs.stream().mapToLong(Proof::endMicros).max().orElse(0);
  }

  boolean hasOutageSince(long startMicros) {
    return !outages.isEmpty() && outages.get(outages.size() - 1).startMicros >= startMicros;
  }

  /** Overlapping proofs may cover the same outage, so only disjoint ones are added up. */
  long getProvenSeconds(long startMicros) {
    Map.Entry<Long, Long> entry = provenSecondsByStart.ceilingEntry(startMicros);
    return entry == null ? 0 : entry.getValue();
  }

  /**
   * Returns the time that the age clock has missed since {@code startMicros}. The estimate rounds
   * the sum of the outages down to whole seconds.
   */
  Age getMissedTime(long startMicros) {
    if (!hasOutageSince(startMicros)) {
      return Age.ZERO;
    }
    long millis = 0;
    boolean unmeasured = false;
    for (Outage outage : outages) {
      if (outage.startMicros >= startMicros) {
        millis += outage.millis;
        unmeasured |= outage.unmeasured;
      }
    }
    long provenSeconds = getProvenSeconds(startMicros);
    return new Age(
        provenSeconds * Micros.SECOND,
        Math.max(millis / MILLIS_PER_SECOND, provenSeconds + 1) * Micros.SECOND,
        unmeasured);
  }

  /** Writes the log if it changed after the last {@link #markSaved}. */
  void save(Transaction transaction) {
    if (!unsaved) {
      return;
    }
    FieldWriter row = new FieldWriter();
    for (Outage outage : outages) {
      row.writeFields(
          OUTAGE_TAG,
          new FieldWriter()
              .writeVarint(START_TAG, outage.startMicros)
              .writeVarint(SECONDS_TAG, outage.millis / MILLIS_PER_SECOND)
              .writeBoolean(UNMEASURED_TAG, outage.unmeasured)
              .writeNonZero(MILLIS_TAG, outage.millis % MILLIS_PER_SECOND));
    }
    for (Proof proof : proofs) {
      row.writeFields(
          PROOF_TAG,
          new FieldWriter()
              .writeVarint(START_TAG, proof.startMicros)
              .writeVarint(END_TAG, proof.endMicros)
              .writeVarint(SECONDS_TAG, proof.seconds));
    }
    transaction.put(TABLE, KEY, row.writeNonZero(DATE_LOSS_TAG, dateLossMicros).toByteArray());
  }

  void markSaved() {
    unsaved = false;
  }

  private void indexProofs() {
    provenSecondsByStart.clear();
    for (int index = proofs.size() - 1; index >= 0; index--) {
      Proof proof = proofs.get(index);
      long chainSeconds =
          proof.seconds + getProvenSeconds(Math.max(proof.endMicros, proof.startMicros + 1));
      provenSecondsByStart.put(
          proof.startMicros, Math.max(chainSeconds, getProvenSeconds(proof.startMicros)));
    }
  }
}
