package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

class Format1InboxTest {
  private static final int URGENT = 0;
  private static final int ROUTINE = 1;

  @Test
  void onlyTheLastDayAndTheLastWeeksUrgentNotesStartUnread() {
    assertThat(
            listReadMarks(
                createRow(1, 0, URGENT),
                createRow(2, 100, URGENT),
                createRow(3, 100, ROUTINE),
                createRow(4, 190, ROUTINE),
                createRow(5, 200, ROUTINE)))
        .containsExactly(true, false, true, false, false);
  }

  @Test
  void correctionOfTheDateAgesNoNote() {
    assertThat(
            listReadMarks(
                createRow(1, 0, ROUTINE), createRow(2, 100, URGENT), createRow(3, 9_700, ROUTINE)))
        .containsExactly(true, false, false);
  }

  private static List<Boolean> listReadMarks(WriteBatch.Write... rows) {
    MemoryStore source = new MemoryStore();
    source.commit(new WriteBatch(List.of(rows), List.of()));
    List<Boolean> readMarks = new ArrayList<>();

    new Format1Inbox()
        .convertRows(
            source,
            (table, key, row) -> {
              if (table.equals(Format1Tables.INBOX)) {
                readMarks.add(
                    new FieldReader(row)
                        .getFields(Format1Inbox.MARKS_TAG)
                        .getBoolean(Format1Inbox.READ_VERSION_TAG));
              }
            });

    return readMarks;
  }

  private static WriteBatch.Write createRow(long index, long hour, int priorityCode) {
    ByteWriter row = new StreamId(0, 1, 1, 1).write(new ByteWriter());
    row.writeVarint(index).writeVarint(index).writeLong(TimeUnit.HOURS.toMillis(hour));
    row.writeLong(index).writeByte(priorityCode).writeVarint(0);
    return new WriteBatch.Write(
        Format1Tables.INBOX, MessageTables.encodeKey(index), row.toByteArray());
  }
}
