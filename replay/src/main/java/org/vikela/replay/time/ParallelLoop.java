package org.vikela.replay.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Runs independent per-device work of one instant, on as many threads as the host can spare. */
@FunctionalInterface
public interface ParallelLoop {
  ParallelLoop SEQUENTIAL =
      (count, workMicros, body) -> {
        for (int index = 0; index < count; index++) {
          body.accept(index);
        }
      };

  /**
   * Calls {@code body} for each index below {@code count}, and returns when all calls have.
   *
   * @param workMicros an estimate of the processor time of all calls together
   */
  void runIterations(int count, int workMicros, IntConsumer body);

  /** Returns the results of {@code function} in the order of {@code items}. */
  default <T, R> List<R> mapItems(List<T> items, int workMicros, Function<T, R> function) {
    if (items.size() == 1) {
      return List.of(function.apply(items.get(0)));
    }
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    runIterations(
        items.size(), workMicros, index -> results.set(index, function.apply(items.get(index))));

    return results;
  }
}
