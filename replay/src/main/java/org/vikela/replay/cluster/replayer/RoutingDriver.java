package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.time.ParallelLoop;

/** Divides a batch of requests by the process that runs each device, and merges the replies. */
record RoutingDriver(Function<HandsetRequest, HandsetDriver> driverByRequest, ParallelLoop loop)
    implements HandsetDriver {
  /** The processor time to encode a request. */
  private static final int REQUEST_WORK_MICROS = 4;

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    if (requests.size() == 1) {
      return driverByRequest.apply(requests.get(0)).stepHandsets(requests);
    }
    Map<HandsetDriver, List<Integer>> indexesByDriver = new LinkedHashMap<>();
    for (int index = 0; index < requests.size(); index++) {
      indexesByDriver
          .computeIfAbsent(driverByRequest.apply(requests.get(index)), key -> new ArrayList<>())
          .add(index);
    }
    if (indexesByDriver.size() == 1) {
      return indexesByDriver.keySet().iterator().next().stepHandsets(requests);
    }
    HandsetReply[] replies = new HandsetReply[requests.size()];
    List<CompletableFuture<?>> parts =
        loop.mapItems(
            List.copyOf(indexesByDriver.entrySet()),
            requests.size() * REQUEST_WORK_MICROS,
            entry -> {
              List<Integer> indexes = entry.getValue();
              return entry
                  .getKey()
                  .stepHandsets(indexes.stream().map(requests::get).toList())
                  .thenAccept(
                      part -> {
                        for (int index = 0; index < part.size(); index++) {
                          replies[indexes.get(index)] = part.get(index);
                        }
                      });
            });
    return CompletableFuture.allOf(parts.toArray(new CompletableFuture<?>[0]))
        .thenApply(completed -> Arrays.asList(replies));
  }
}
