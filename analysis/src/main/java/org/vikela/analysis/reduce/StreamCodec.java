package org.vikela.analysis.reduce;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.vikela.analysis.check.NoteStream;
import org.vikela.analysis.check.SentNote;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.StreamKey;
import org.vikela.history.codec.ByteOutput;
import org.vikela.history.codec.RecordCodec;
import org.vikela.scenario.Micros;

/**
 * A lossy encoding of stream halves. Times are rounded down to seconds, which cannot make a correct
 * stream fail its check.
 */
final class StreamCodec {
  private static final int ABSENT = -1;
  private static final RecordCodec<CompactStream> CODEC =
      new RecordCodec<>(List.of(CompactStream.class));

  private record CompactStream(
      int senderDelta,
      long incarnation,
      int destinationDelta,
      long destinationIncarnation,
      List<CompactNote> notes,
      List<CompactEntry> entries) {}

  private record CompactNote(
      long sequence,
      long savedSeconds,
      int fingerprint,
      long receiptSeconds,
      long submissionDelaySeconds,
      long ttlSeconds,
      boolean urgent,
      long undeliverableSeconds,
      long replicatedSeconds) {
    static CompactNote of(SentNote note) {
      long savedSeconds = toSeconds(note.savedMicros());
      return new CompactNote(
          note.sequence(),
          savedSeconds,
          note.fingerprint(),
          toSeconds(note.receiptMicros()),
          note.submittedMicros() == NEVER
              ? ABSENT
              : Math.max(0, savedSeconds - toSeconds(note.submittedMicros())),
          toSeconds(note.ttlMicros()),
          note.urgent(),
          toSeconds(note.undeliverableMicros()),
          toSeconds(note.replicatedMicros()));
    }

    SentNote toSentNote() {
      return new SentNote(
          sequence,
          submissionDelaySeconds == ABSENT
              ? NEVER
              : toMicros(savedSeconds - submissionDelaySeconds),
          toMicros(savedSeconds),
          toMicros(ttlSeconds),
          urgent,
          fingerprint,
          toMicros(receiptSeconds),
          toMicros(undeliverableSeconds),
          toMicros(replicatedSeconds));
    }
  }

  private record CompactEntry(
      long timeSeconds,
      int fingerprint,
      InboxEntry.Kind kind,
      long extraCount,
      int deviceDelta,
      int fenceCount,
      long firstSequence) {
    static CompactEntry of(InboxEntry entry, int destination) {
      return new CompactEntry(
          toSeconds(entry.timeMicros()),
          entry.fingerprint(),
          entry.kind(),
          entry.lastSequence() - entry.firstSequence(),
          entry.device() - destination,
          entry.fenceCount(),
          entry.firstSequence());
    }

    InboxEntry toInboxEntry(int destination) {
      return new InboxEntry(
          toMicros(timeSeconds),
          firstSequence,
          firstSequence + extraCount,
          kind,
          fingerprint,
          destination + deviceDelta,
          fenceCount);
    }
  }

  private StreamCodec() {}

  static byte[] encodeStreams(List<NoteStream> streams) {
    Comparator<StreamKey> order =
        Comparator.comparingInt(StreamKey::destination).thenComparingInt(StreamKey::sender);
    ByteOutput output = new ByteOutput();
    StreamKey previous = new StreamKey(0, 0, 0, 0);
    for (NoteStream stream :
        streams.stream().sorted(Comparator.comparing(NoteStream::key, order)).toList()) {
      StreamKey key = stream.key();
      CODEC.encode(
          new CompactStream(
              key.sender() - previous.sender(),
              key.incarnation(),
              key.destination() - previous.destination(),
              key.destinationIncarnation(),
              stream.notes().stream().map(CompactNote::of).toList(),
              stream.entries().stream()
                  .map(entry -> CompactEntry.of(entry, key.destination()))
                  .toList()),
          output);
      previous = key;
    }
    return output.toByteArray();
  }

  static List<NoteStream> decodeStreams(byte[] bytes) {
    List<NoteStream> streams = new ArrayList<>();
    StreamKey key = new StreamKey(0, 0, 0, 0);
    for (CompactStream stream : CODEC.decodeAll(bytes)) {
      key =
          new StreamKey(
              key.sender() + stream.senderDelta(),
              stream.incarnation(),
              key.destination() + stream.destinationDelta(),
              stream.destinationIncarnation());
      int destination = key.destination();
      streams.add(
          new NoteStream(
              key,
              stream.notes().stream().map(CompactNote::toSentNote).toList(),
              stream.entries().stream().map(entry -> entry.toInboxEntry(destination)).toList()));
    }
    return streams;
  }

  private static long toSeconds(long micros) {
    return micros == NEVER ? ABSENT : micros / Micros.PER_SECOND;
  }

  private static long toMicros(long seconds) {
    return seconds == ABSENT ? NEVER : seconds * Micros.PER_SECOND;
  }
}
