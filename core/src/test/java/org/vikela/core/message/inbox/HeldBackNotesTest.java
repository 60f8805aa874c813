package org.vikela.core.message.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.testing.TestNetwork;

class HeldBackNotesTest {
  private static final int CAPACITY = 32_768;

  private final HeldBackNotes notes =
      new TestNetwork(1)
          .getDevice(0)
          .read(
              services ->
                  new HeldBackNotes(
                      Internals.getKernel(services),
                      services.membership(),
                      new RestoredNotes(Internals.getKernel(services))));

  @Test
  void eachStreamStopsAtFourFifthsOfTheFreeSpaceAndTheTotalIsBounded() {
    assertThat(fillStream(1)).isEqualTo(26_215);
    assertThat(fillStream(2)).isEqualTo(5_243);

    for (int sender = 3; sender < 20; sender++) {
      fillStream(sender);
    }
    assertThat(notes.getCount()).isEqualTo(CAPACITY);
  }

  @Test
  void releasedNotesFreeTheirSpace() {
    int noteCount = fillStream(1);

    notes.listNotes().forEach(notes::removeNote);

    assertThat(fillStream(2)).isEqualTo(noteCount);
  }

  /**
   * Holds back notes of {@code sender} until one is refused, and returns how many were accepted.
   */
  private int fillStream(int sender) {
    for (int noteCount = 0; ; noteCount++) {
      NoteHeader header =
          new NoteHeader(
              new StreamId(sender, 1, 0, 1),
              1,
              noteCount + 2L,
              1,
              Priority.URGENT,
              60,
              ExpiryBounds.NONE,
              HeaderExtension.NONE);
      if (noteCount > CAPACITY || !notes.hasRoomFor(header.getSource())) {
        return noteCount;
      }
      long messageId = ((long) sender << Integer.SIZE) + noteCount;
      notes.saveNote(new ArrivedNote(messageId, messageId, header, 0, Age.ofExact(0)));
    }
  }
}
