package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.time.ParallelLoop;

/**
 * Divides a batch of requests by the connection to each device, and merges the replies.
 *
 * @param targetPartCount into about how many parts a large batch is divided, so that the first runs
 *     while the last is encoded
 */
record RoutingDriver(
    Function<HandsetRequest, HandsetDriver> driverByRequest, ParallelLoop loop, int targetPartCount)
    implements HandsetDriver {
  /** The processor time to encode a request. */
  private static final int REQUEST_WORK_MICROS = 4;

  private static final int MIN_PART_SIZE = 4;

  private record Part(HandsetDriver driver, List<Integer> indexes) {}

  /** Creates a driver that sends one part to each connection, on the calling thread. */
  RoutingDriver(Function<HandsetRequest, HandsetDriver> driverByRequest) {
    this(driverByRequest, ParallelLoop.SEQUENTIAL, 1);
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    if (requests.size() == 1) {
      return driverByRequest.apply(requests.get(0)).stepHandsets(requests);
    }
    HandsetReply[] replies = new HandsetReply[requests.size()];
    List<CompletableFuture<?>> parts =
        loop.mapItems(
            divideRequests(requests),
            requests.size() * REQUEST_WORK_MICROS,
            part -> startPart(part, requests, replies));
    return CompletableFuture.allOf(parts.toArray(new CompletableFuture<?>[0]))
        .thenApply(completed -> Arrays.asList(replies));
  }

  private List<Part> divideRequests(List<HandsetRequest> requests) {
    int partSize = Math.max(MIN_PART_SIZE, requests.size() / targetPartCount);
    List<Part> parts = new ArrayList<>();
    Map<HandsetDriver, Part> lastParts = new HashMap<>();
    for (int index = 0; index < requests.size(); index++) {
      HandsetDriver driver = driverByRequest.apply(requests.get(index));
      Part part = lastParts.get(driver);
      if (part == null || part.indexes().size() == partSize) {
        part = new Part(driver, new ArrayList<>());
        parts.add(part);
        lastParts.put(driver, part);
      }
      part.indexes().add(index);
    }
    // The longest round trips start first: those to other replayers, and of them the largest.
    parts.sort(
        Comparator.comparingInt(
            next -> next.driver() instanceof LocalDevices ? 0 : -next.indexes().size()));
    return parts;
  }

  private static CompletableFuture<?> startPart(
      Part part, List<HandsetRequest> requests, HandsetReply[] replies) {
    return part.driver()
        .stepHandsets(part.indexes().stream().map(requests::get).toList())
        .thenAccept(
            partReplies -> {
              for (int index = 0; index < partReplies.size(); index++) {
                replies[part.indexes().get(index)] = partReplies.get(index);
              }
            });
  }
}
