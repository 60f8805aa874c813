package org.vikela.core.message.status;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.inbox.SenderNames;
import org.vikela.core.message.inbox.StatusEditor;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Sends a statement that has no receipt again, on any member: when the last status with it has
 * expired, or a colleague has lost her disk. The members share the count of its repeats, so one
 * member's repeat defers those of the others (journal/referral-status.md).
 */
final class StatusRepeater {
  /** A sender that is wiped, or has deleted the note, never confirms an outcome. */
  static final int MAX_REPEAT_COUNT = 3;

  private static final int MAX_REPEATS_PER_COMMIT = 32;
  private static final long FULL_DISK_RETRY_MICROS = Micros.HOUR;

  /** A message id: its {@link Schedule}, while the note has a statement that may be repeated. */
  private static final Table TABLE = new Table(1042, "unconfirmed_status");

  /** {@code sendCount} is the sum of the statements and their repeats that set the due time. */
  private record Schedule(long dueMicros, long sendCount) {}

  private final Kernel kernel;
  private final Membership membership;
  private final StatusEditor editor;
  private final StatusSender sender;
  private final Timers.Timer timer;
  private final Map<Long, Schedule> schedulesById = new TreeMap<>();
  private final Map<Integer, Integer> keyGenerationsByFacility = new HashMap<>();

  StatusRepeater(Kernel kernel, Membership membership, InboxLog inbox, StatusSender sender) {
    this.kernel = kernel;
    this.membership = membership;
    editor = inbox.getStatuses();
    this.sender = sender;
    timer = kernel.getTimers().createTimer(this::repeatDueStatuses);
    kernel.getTransaction().getCommitted().scan(TABLE, this::loadRow);
    scheduleNextRepeat();
    inbox.addChangeListener(this::updateSchedule);
    membership.listFacilities(membership.getSelf().index()).forEach(this::onMemberChanged);
    membership.addListener(this::onMemberChanged);
  }

  /** Call this when {@code deviceIndex} was wiped or restored. */
  void onDeviceFenced(int deviceIndex) {
    membership.listFacilities(deviceIndex).forEach(this::expediteRepeats);
  }

  /** Each removal, revocation or replacement of a member gives her facility a new key. */
  private void onMemberChanged(Member member) {
    if (member.facility() != null) {
      int generation = member.facility().keyGeneration();
      Integer previous = keyGenerationsByFacility.put(member.index(), generation);
      if (previous != null && previous != generation) {
        expediteRepeats(member);
      }
    }
  }

  /** Makes the statuses of {@code facility} due that only another member has sent. */
  private void expediteRepeats(Member facility) {
    if (!membership.isRecipient(membership.getSelf().index(), facility.index())) {
      return;
    }
    for (Map.Entry<Long, Schedule> entry : schedulesById.entrySet()) {
      InboxRecord record = editor.findRecord(entry.getKey());
      if (record != null
          && record.stream().destination() == facility.index()
          && !sender.hasSealedStatus(record, listRepeatableIds(record))) {
        entry.setValue(new Schedule(0, entry.getValue().sendCount));
        timer.scheduleAfter(0);
      }
    }
  }

  private void updateSchedule(InboxRecord record) {
    if (record.note() == null) {
      return;
    }
    long messageId = record.requireNote().messageId();
    if (listRepeatableIds(record).isEmpty()) {
      removeSchedule(messageId);
      return;
    }
    Facts facts = record.facts();
    long sendCount =
        facts.listSubjects(Fact.STATUS).stream()
            .mapToLong(id -> 1 + facts.getVersion(Fact.STATUS_REPEATED, id))
            .sum();
    Schedule previous = schedulesById.get(messageId);
    if (previous == null || previous.sendCount != sendCount) {
      long dueMicros = kernel.getClock().getAgeMicros() + StatusSender.TTL_MICROS;
      schedulesById.put(messageId, new Schedule(dueMicros, sendCount));
      byte[] row = new ByteWriter().writeVarint(dueMicros).writeVarint(sendCount).toByteArray();
      kernel.getTransaction().writeDeferred(TABLE, MessageTables.encodeKey(messageId), row);
      if (!timer.isScheduled()) {
        timer.scheduleAtAge(dueMicros);
      }
    }
  }

  private void repeatDueStatuses() {
    if (!kernel.hasSpareSpace()) {
      timer.scheduleAfter(FULL_DISK_RETRY_MICROS);
      return;
    }
    List<Long> dueIds = new ArrayList<>();
    schedulesById.forEach(
        (id, schedule) -> {
          if (schedule.dueMicros <= kernel.getClock().getAgeMicros()) {
            dueIds.add(id);
          }
        });
    dueIds.stream().limit(MAX_REPEATS_PER_COMMIT).forEach(this::repeatStatus);
    if (dueIds.size() > MAX_REPEATS_PER_COMMIT) {
      timer.scheduleAfter(Micros.MILLISECOND);
    } else {
      scheduleNextRepeat();
    }
  }

  private void repeatStatus(long messageId) {
    removeSchedule(messageId);
    InboxRecord record = editor.findRecord(messageId);
    List<Long> ids = record == null ? List.of() : listRepeatableIds(record);
    if (record != null
        && !ids.isEmpty()
        && !membership.isWithdrawn()
        && membership.isRecipient(membership.getSelf().index(), record.stream().destination())) {
      editor.recordRepeat(messageId, ids);
      sender.repeatStatus(record);
    }
  }

  private static List<Long> listRepeatableIds(InboxRecord record) {
    Facts facts = record.facts();
    List<Long> ids = facts.listSubjects(Fact.STATUS);
    ids.removeIf(
        id ->
            !SenderNames.isEntryStated(facts)
                || facts.getVersion(Fact.STATUS_DELIVERED, id) > 0
                || facts.getVersion(Fact.STATUS_REPEATED, id) >= MAX_REPEAT_COUNT);
    return ids;
  }

  private void scheduleNextRepeat() {
    schedulesById.values().stream()
        .mapToLong(Schedule::dueMicros)
        .min()
        .ifPresent(timer::scheduleAtAge);
  }

  private void removeSchedule(long messageId) {
    if (schedulesById.remove(messageId) != null) {
      kernel.getTransaction().writeDeferred(TABLE, MessageTables.encodeKey(messageId), null);
    }
  }

  private void loadRow(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(row);
    schedulesById.put(
        new ByteReader(key).readLong(), new Schedule(reader.readVarint(), reader.readVarint()));
  }
}
