import { postStatus } from '../inbox/outcomes.js';
import { setMarks } from '../inbox/search.js';
import { requestRefresh } from '../ui/action.js';
import { INPUT_EVENTS, isInView } from '../ui/visibility.js';
import { isDeleted } from './note-data.js';
import { isSeen } from './status.js';

const CONFLICT = 409;

/** A program may have marked such a note as read, so only a person's look tells its sender that it is seen. */
const awaitsPerson = (note) => note.priority === 'urgent' && !note.retracts && !note.own && !isSeen(note);

/**
 * Marks the notes of a conversation as read. A card counts as seen if its beginning is in view when
 * the user touches `content`, so a note that arrives on an unattended screen stays new.
 */
export class ReadMarker {
  /** `list` has a card for each of `notes`, and scrolls under `toolbar`. */
  constructor(content, list, toolbar) {
    this.list = list;
    this.toolbar = toolbar;
    this.notes = [];
    this.seenIndexes = new Set();
    this.unsavedEntries = new Set();
    const handleInput = (event) => !event.target.closest('.mark-unread') && this.markVisibleNotes();
    INPUT_EVENTS.forEach((type) => content.addEventListener(type, handleInput, { passive: true }));
  }

  markVisibleNotes() {
    this.notes
      .filter((note, position) => isInView(this.list.children[position], this.toolbar))
      .forEach((note) => this.markNote(note));
  }

  markNote(note) {
    if (note.direction === 'in' && !this.seenIndexes.has(note.index)) {
      this.seenIndexes.add(note.index);
      if ((!note.read || awaitsPerson(note)) && !isDeleted(note)) {
        this.unsavedEntries.add(note);
        this.saveMark(note).catch(() => {}); // The screen's next refresh calls retryMarks.
      }
    }
  }

  retryMarks() {
    return Promise.all(Array.from(this.unsavedEntries, (entry) => this.saveMark(entry)));
  }

  async saveMark(entry) {
    const markRead = () => setMarks(entry, { read: true });
    // The note may have been deleted or damaged since it was shown.
    await (awaitsPerson(entry)
      ? postStatus(entry, { state: 'seen' }).catch((error) => (error.status === CONFLICT ? markRead() : Promise.reject(error)))
      : markRead());
    this.unsavedEntries.delete(entry);
    requestRefresh();
  }
}
