package org.vikela.node.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The notes that a reader has got, whatever their indexes. A note's stream and sequence identify it
 * as its message id does, and ranges of sequences keep the size independent of the note count.
 */
final class HandledNotes {
  /** For each stream, the last sequence of each range by its first. */
  @JsonValue private final Map<String, NavigableMap<Long, Long>> rangesByStream;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  HandledNotes(Map<String, NavigableMap<Long, Long>> rangesByStream) {
    this.rangesByStream = new TreeMap<>(rangesByStream);
  }

  boolean containsNote(JsonNode entry) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(createStreamKey(entry));
    long sequence = entry.path("sequence").asLong();
    Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(sequence);
    return range != null && sequence <= range.getValue();
  }

  void addNote(JsonNode entry) {
    if (containsNote(entry)) {
      return;
    }
    NavigableMap<Long, Long> ranges =
        rangesByStream.computeIfAbsent(createStreamKey(entry), key -> new TreeMap<>());
    long sequence = entry.path("sequence").asLong();
    Map.Entry<Long, Long> lower = ranges.floorEntry(sequence);
    ranges.put(
        lower != null && lower.getValue() == sequence - 1 ? lower.getKey() : sequence,
        Objects.requireNonNullElse(ranges.remove(sequence + 1), sequence));
  }

  private static String createStreamKey(JsonNode entry) {
    return Stream.of("sender", "incarnation", "epoch", "destination")
        .map(name -> entry.path(name).asText())
        .collect(Collectors.joining(" "));
  }
}
