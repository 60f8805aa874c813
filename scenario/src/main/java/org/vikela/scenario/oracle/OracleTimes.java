package org.vikela.scenario.oracle;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import org.vikela.scenario.Note;

/** An oracle's times for each of a scenario's notes. They do not depend on a run. */
public record OracleTimes(Oracle oracle, long[] arrivalMicros, long[] receiptMicros) {
  /**
   * Starts {@link #computeTimes} on two threads of its own. It needs a hundredth of a run's
   * processor time, so it ends before the run without delaying its start.
   */
  public static ForkJoinTask<OracleTimes> computeInBackground(
      Supplier<Oracle> oracle, List<Note> notes) {
    ForkJoinPool pool = new ForkJoinPool(2);
    ForkJoinTask<OracleTimes> times = pool.submit(() -> computeTimes(oracle.get(), notes));
    pool.shutdown();
    return times;
  }

  public static OracleTimes computeTimes(Oracle oracle, List<Note> notes) {
    long[] arrivalMicros = oracle.computeArrivals(notes);
    return new OracleTimes(oracle, arrivalMicros, oracle.computeReceipts(notes, arrivalMicros));
  }
}
