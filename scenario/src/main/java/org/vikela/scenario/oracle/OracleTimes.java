package org.vikela.scenario.oracle;

import java.util.List;
import org.vikela.scenario.Note;

/** An oracle's times for each of a scenario's notes. They do not depend on a run. */
public record OracleTimes(Oracle oracle, long[] arrivalMicros, long[] receiptMicros) {
  public static OracleTimes computeTimes(Oracle oracle, List<Note> notes) {
    long[] arrivalMicros = oracle.computeArrivals(notes);
    return new OracleTimes(oracle, arrivalMicros, oracle.computeReceipts(notes, arrivalMicros));
  }
}
