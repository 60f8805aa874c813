package org.vikela.analysis.check;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.StreamKey;

/** The notes of a stream in save order, and the entries of each recipient in inbox order. */
public record NoteStream(StreamKey key, List<SentNote> notes, List<InboxEntry> entries) {
  /** Returns one stream with the notes and entries of both halves. */
  public NoteStream concat(NoteStream other) {
    return new NoteStream(
        key,
        Stream.concat(notes.stream(), other.notes.stream()).toList(),
        Stream.concat(entries.stream(), other.entries.stream()).toList());
  }

  /** Returns when each sequence number was first shown. */
  public Map<Long, Long> indexShownMicros() {
    return entries.stream()
        .filter(InboxEntry::hasBody)
        .collect(Collectors.toMap(InboxEntry::firstSequence, InboxEntry::timeMicros, Math::min));
  }

  /** Returns when a second device first showed each sequence number. */
  public Map<Long, Long> indexSecondShownMicros() {
    return indexSecondMicros(InboxEntry::hasBody);
  }

  /** Returns when a second device first had each note or its tombstone. */
  Map<Long, Long> indexReplicatedMicros() {
    return indexSecondMicros(entry -> entry.hasBody() || entry.kind() == InboxEntry.Kind.TOMBSTONE);
  }

  private Map<Long, Long> indexSecondMicros(Predicate<InboxEntry> filter) {
    Map<Long, Integer> firstDevices = new HashMap<>();
    Map<Long, Long> secondMicros = new HashMap<>();
    for (InboxEntry entry :
        entries.stream()
            .filter(filter)
            .sorted(Comparator.comparingLong(InboxEntry::timeMicros))
            .toList()) {
      if (firstDevices.computeIfAbsent(entry.firstSequence(), key -> entry.device())
          != entry.device()) {
        secondMicros.putIfAbsent(entry.firstSequence(), entry.timeMicros());
      }
    }
    return secondMicros;
  }
}
