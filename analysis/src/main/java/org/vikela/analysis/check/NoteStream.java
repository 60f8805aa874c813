package org.vikela.analysis.check;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.StreamKey;

/** The notes of a stream in save order, and its inbox entries in inbox order. */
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
        .filter(entry -> !entry.gap())
        .collect(Collectors.toMap(InboxEntry::firstSequence, InboxEntry::timeMicros, Math::min));
  }
}
