package org.vikela.replay.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/** Runs independent per-device work of one instant, on as many threads as the host can spare. */
@FunctionalInterface
public interface ParallelLoop {
  ParallelLoop SEQUENTIAL =
      (count, workMicros, deviceOfIndex, body) -> {
        for (int index = 0; index < count; index++) {
          body.accept(index);
        }
      };

  /**
   * Calls {@code body} for each index below {@code count}, and returns when all calls have.
   *
   * @param workMicros an estimate of the processor time of all calls together
   * @param deviceOfIndex the device whose state a call touches, which selects the preferred thread
   */
  void runIterations(int count, int workMicros, IntUnaryOperator deviceOfIndex, IntConsumer body);

  /** Returns the results of {@code function} in the order of {@code items}. */
  default <T, R> List<R> mapItems(
      List<T> items, int workMicros, ToIntFunction<T> deviceOfItem, Function<T, R> function) {
    if (items.size() == 1) {
      return List.of(function.apply(items.get(0)));
    }
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    runIterations(
        items.size(),
        workMicros,
        index -> deviceOfItem.applyAsInt(items.get(index)),
        index -> results.set(index, function.apply(items.get(index))));
    return results;
  }
}
