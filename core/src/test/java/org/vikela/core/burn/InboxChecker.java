package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.testing.TestDevice;

/** Promises 2 and 3, from what each destination's app reads; the app survives a disk fault. */
final class InboxChecker {
  private record Position(TestDevice destination, long destinationIncarnation, long index) {}

  private record Stream(
      TestDevice destination, long destinationIncarnation, int sender, long incarnation) {}

  private final World world;
  private final List<Submission> submissions;
  private final Map<Position, List<Long>> seenEntries = new HashMap<>();
  private final Map<Stream, Long> lastSequences = new HashMap<>();
  private final Map<Stream, Integer> lastSerials = new HashMap<>();
  private final Map<TestDevice, Integer> entryCounts = new HashMap<>();

  InboxChecker(World world, List<Submission> submissions) {
    this.world = world;
    this.submissions = submissions;
  }

  void onDiskSwapped(TestDevice device) {
    entryCounts.remove(device);
  }

  void checkInbox(TestDevice device, Messages messages) {
    List<InboxEntry> entries = messages.readInbox(0, Integer.MAX_VALUE);
    world.assertTrue(
        entries.size() >= entryCounts.getOrDefault(device, 0), "the inbox shrank", device);
    entryCounts.put(device, entries.size());
    for (InboxEntry entry : entries) {
      InboxEntry.Message message = entry.message();
      List<Long> identity = List.of(entry.sequence(), message == null ? 0 : message.messageId());
      List<Long> earlier =
          seenEntries.put(
              new Position(device, entry.destinationIncarnation(), entry.index()), identity);
      if (earlier != null) {
        world.assertTrue(earlier.equals(identity), "an inbox entry changed", device, entry);
        continue;
      }
      checkSequence(device, entry);
      if (message == null) {
        checkGap(device, entry);
      } else {
        checkMessage(device, entry, message.content().body());
      }
    }
  }

  private void checkSequence(TestDevice device, InboxEntry entry) {
    Stream stream =
        new Stream(
            device, entry.destinationIncarnation(), entry.sender().index(), entry.incarnation());
    Long previous = lastSequences.put(stream, entry.lastSequence());
    world.assertTrue(
        previous == null
            ? entry.sequence() == 1 || world.hasLostDiskSince(device, 0)
            : entry.sequence() == previous + 1,
        "a sequence was skipped without a gap",
        device,
        String.valueOf(previous),
        entry);
  }

  private void checkMessage(TestDevice device, InboxEntry entry, byte[] body) {
    Submission note = submissions.get(ByteBuffer.wrap(body).getInt());
    world.assertTrue(
        Arrays.equals(body, note.request.body())
            && note.destination.equals(device)
            && note.sender.getIndex() == entry.sender().index(),
        "the message differs from what was sent",
        note,
        entry);
    world.assertTrue(!note.shown, "a message was shown twice", note);
    note.shown = true;
    Integer previous =
        lastSerials.put(
            new Stream(device, 0, entry.sender().index(), entry.incarnation()), note.serial);
    world.assertTrue(
        previous == null || previous < note.serial, "a message was shown out of order", note);
    world.countEvent("inbox message");
  }

  private void checkGap(TestDevice device, InboxEntry gap) {
    long expiredCount =
        submissions.stream()
            .filter(
                note ->
                    note.destination.equals(device)
                        && note.sender.getIndex() == gap.sender().index())
            .filter(note -> !note.shown && note.getExpiryMicros() <= world.network.getNowMicros())
            .filter(
                note ->
                    note.entry != null
                        && note.entry.incarnation() == gap.incarnation()
                        && note.entry.sequence() == gap.sequence())
            .count();
    world.assertTrue(expiredCount == 1, "a gap does not stand for an expired note", device, gap);
    world.countEvent("inbox gap");
  }
}
