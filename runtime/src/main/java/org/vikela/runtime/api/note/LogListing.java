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

    /** Returns {@code entry} as it is to be written, or nothing. Runs outside a device call. */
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
      RowBatch<ObjectNode> batch = readBatch(device, head, index, remaining);
      for (ObjectNode entry : batch.rows()) {
        Optional<ObjectNode> completed = reader.completeEntry(entry);
        if (completed.isPresent()) {
          json.writeTree(completed.get());
          remaining--;
        }
      }
      index = batch.nextPosition();
    }
    json.writeEndArray();
  }

  private RowBatch<ObjectNode> readBatch(
      DeviceAccess device, Head head, long afterIndex, long maxRowCount) {
    Optional<RowBatch<ObjectNode>> batch =
        device.query(
            services ->
                services.status().getIncarnation() == head.incarnation()
                    ? Optional.of(
                        RowBatch.readRows(
                            afterIndex,
                            head.lastIndex(),
                            maxRowCount,
                            index -> reader.readBatch(services.messages(), index, 1),
                            row -> row))
                    : Optional.empty());
    return batch.orElseThrow(
        () -> new DeviceUnavailableException("the device was reset during the response"));
  }
}
