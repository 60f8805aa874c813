package org.vikela.runtime.api.note;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.vikela.core.Services;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.runtime.api.common.LongPoll;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;

/**
 * Streams a range of an append-only log. It reads a batch for each device call, so neither the heap
 * nor the time for which the device is blocked grows with the log.
 *
 * @param arrayName the response's field for the entries
 */
record LogListing(
    String arrayName,
    int batchSize,
    ToLongFunction<QueueStatistics> lastIndex,
    PositionTest positionTest,
    BatchReader reader) {
  /** The heap that a batch may take. */
  static final int MAX_BATCH_BYTES = 512 << 10;

  /** Returns whether the log still has the entry after which the listing should start. */
  interface PositionTest {
    boolean hasPosition(Messages messages, long afterIndex);
  }

  /** Returns those of the {@code count} entries after {@code afterIndex} that are to be listed. */
  interface BatchReader {
    List<ObjectNode> readBatch(Messages messages, long afterIndex, int count);

    /**
     * Returns {@code entry} with any fields that are too large to hold for a whole batch, or
     * nothing if it has left the listing since its batch was read.
     */
    default Optional<ObjectNode> completeEntry(ObjectNode entry) {
      return Optional.of(entry);
    }
  }

  private record Head(
      String programId, String deviceId, long incarnation, long afterIndex, long lastIndex) {}

  Response createResponse(Request request) throws IOException {
    Fields query = request.parseQuery();
    long after = query.findInteger("after", 0).orElse(0L);
    long limit = query.findInteger("limit", 1).orElse(Long.MAX_VALUE);
    Head head =
        LongPoll.waitUntil(
            request,
            services -> getHead(services, after),
            current -> current.lastIndex() > current.afterIndex());
    if (head.lastIndex() > head.afterIndex()) {
      request.exchange().heap().reserveBytes(MAX_BATCH_BYTES);
    }
    return Response.streamJsonObject(json -> writeBody(json, request.getDevice(), head, limit));
  }

  private Head getHead(Services services, long after) {
    return new Head(
        services.membership().getProgramId(),
        services.membership().getSelf().enrolment().deviceId(),
        services.status().getIncarnation(),
        positionTest.hasPosition(services.messages(), after) ? after : 0,
        lastIndex.applyAsLong(services.messages().getStatistics()));
  }

  private void writeBody(JsonGenerator json, DeviceAccess device, Head head, long limit)
      throws IOException {
    json.writeStringField("program_id", head.programId());
    json.writeStringField("device_id", head.deviceId());
    json.writeNumberField("device_incarnation", head.incarnation());
    json.writeNumberField("after", head.afterIndex());
    json.writeNumberField("last_index", head.lastIndex());
    json.writeArrayFieldStart(arrayName);
    long remaining = limit;
    for (long index = head.afterIndex(); index < head.lastIndex() && remaining > 0; ) {
      int count = (int) Math.min(batchSize, Math.min(remaining, head.lastIndex() - index));
      for (ObjectNode entry : readBatch(device, head, index, count)) {
        Optional<ObjectNode> completed = reader.completeEntry(entry);
        if (completed.isPresent()) {
          json.writeTree(completed.get());
          remaining--;
        }
      }
      index += count;
    }
    json.writeEndArray();
  }

  private List<ObjectNode> readBatch(DeviceAccess device, Head head, long afterIndex, int count) {
    Optional<List<ObjectNode>> batch =
        device.query(
            services ->
                services.status().getIncarnation() == head.incarnation()
                    ? Optional.of(reader.readBatch(services.messages(), afterIndex, count))
                    : Optional.empty());
    return batch.orElseThrow(
        () -> new DeviceUnavailableException("the device was reset during the response"));
  }
}
