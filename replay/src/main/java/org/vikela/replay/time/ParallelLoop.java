package org.vikela.replay.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/** Runs independent per-device work of one instant, on as many threads as the host can spare. */
@FunctionalInterface
public interface ParallelLoop {
  ParallelLoop SEQUENTIAL =
      (count, deviceByIndex, workMicros, body) -> {
        for (int index = 0; index < count; index++) {
          body.accept(index);
        }
      };

  /**
   * Calls {@code body} for each index below {@code count}, and returns when all calls have.
   *
   * @param deviceByIndex the device that an iteration works on; one device mostly stays on one
   *     thread
   * @param workMicros an estimate of the processor time of all calls together
   */
  void runIterations(int count, IntUnaryOperator deviceByIndex, int workMicros, IntConsumer body);

  /** As below, for items that are not devices. */
  default <T, R> List<R> mapItems(List<T> items, int workMicros, Function<T, R> function) {
    return mapItems(items, index -> index, workMicros, function);
  }

  /** Returns the results of {@code function} in the order of {@code items}. */
  default <T, R> List<R> mapItems(
      List<T> items, IntUnaryOperator deviceByIndex, int workMicros, Function<T, R> function) {
    if (items.size() == 1) {
      return List.of(function.apply(items.get(0)));
    }
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    runIterations(
        items.size(),
        deviceByIndex,
        workMicros,
        index -> results.set(index, function.apply(items.get(index))));

    return results;
  }
}
