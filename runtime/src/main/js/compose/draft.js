import { createRandomId } from '../platform/bytes.js';
import { loadValue, saveValue } from '../platform/storage.js';
import { DraftRecord } from './draft-record.js';

export const NEW_DRAFT_NAME = 'new';
const REPLY_PREFIX = 'reply-';

/** The drafts that are on a screen, being sent, or not yet stored. */
const openDrafts = new Map();

/**
 * A note that is being written. Its `content` holds the idempotency key, which lasts from the first
 * send until the device has confirmed the note, through any edit or reload, so a repeated send saves one note.
 * Before that send each edit takes a new key, since another tab may have loaded and sent the earlier text.
 */
class Draft {
  constructor(name, defaults) {
    this.name = name;
    this.defaults = defaults;
    this.record = new DraftRecord(name, () => this.handleRecordChange());
    this.content = this.createContent();
    this.loaded = false;
    this.busy = false;
    this.problem = '';
    this.composer = null;
  }

  createContent() {
    return { text: '', author: '', urgent: false, destination: '', query: '', photos: [], ...this.defaults, key: createRandomId() };
  }

  async loadContent() {
    if (!this.loaded) {
      const content = await this.record.loadValue();
      Object.assign(this, { content: { ...this.content, ...content }, loaded: true });
    }
  }

  handleRecordChange() {
    const { key } = this.record;
    if (key !== this.name) {
      saveValue(`draft-${this.name}`, key, sessionStorage);
      openDrafts.delete(this.name);
      openDrafts.set(key, this);
      this.name = key;
    }
    this.composer?.renderDraft();
  }

  getPhotos() {
    return this.content.photos;
  }

  isEmpty() {
    const { text, destination, query, reply, attempted } = this.content;
    return !text && !attempted && this.getPhotos().length === 0 && Boolean(reply || !(destination || query));
  }

  /** Returns whether this has a reply's name, but that reply was discarded, sent or erased. */
  isClearedReply() {
    return this.name.startsWith(REPLY_PREFIX) && this.loaded && !this.content.reply && this.isEmpty();
  }

  updateContent(changes) {
    const key = this.content.attempted || changes.attempted ? this.content.key : createRandomId();
    this.content = { ...this.content, key, ...changes };
    this.record.setValue(this.isEmpty() ? null : this.content);
    this.composer?.renderDraft();
  }

  setPhotos(photos) {
    this.updateContent({ photos });
    return this.saveRecords();
  }

  clearContent({ sent = false } = {}) {
    this.content = this.createContent();
    this.record.setValue(null, sent);
    return this.saveRecords();
  }

  async saveRecords() {
    await this.record.saveValue();
    const idle = !this.composer && !this.busy && this.record.isSaved();
    if (idle && openDrafts.get(this.name) === this) {
      openDrafts.delete(this.name);
    }
  }

  /** Locks the form while `task` runs, and keeps the message of its failure in `problem`. */
  async runExclusively(task) {
    Object.assign(this, { busy: true, problem: '' });
    this.composer?.renderDraft();
    try {
      await task();
    } catch (error) {
      this.problem = error.message;
    }
    this.busy = false;
    this.composer?.renderDraft();
  }
}

/** Returns the name under which this tab has kept its version of the draft `name` since another tab changed that. */
export function resolveDraftName(name) {
  const ownName = loadValue(`draft-${name}`, '', sessionStorage);
  return ownName ? resolveDraftName(ownName) : name;
}

export const getReplyDraftName = (entry) => `${REPLY_PREFIX}${entry.message_id ?? entry.index}`;

/** Returns the draft `name`. If the device has none, its content starts as `defaults`. */
export function openDraft(name, defaults) {
  if (!openDrafts.has(name)) {
    openDrafts.set(name, new Draft(name, defaults));
  }
  // A draft that is not yet stored may have been opened by another screen, with other defaults.
  const draft = Object.assign(openDrafts.get(name), { defaults });
  if (draft.isClearedReply()) {
    draft.content = draft.createContent();
  }
  return draft;
}

/** Returns the open draft with the name of `draft`, which is `draft` itself unless a later screen has loaded another. */
export function reopenDraft(draft) {
  if (!openDrafts.has(draft.name)) {
    openDrafts.set(draft.name, draft);
  }
  return openDrafts.get(draft.name);
}

export async function discardDraft(name) {
  const draft = openDrafts.get(name) ?? openDraft(name);
  await draft.loadContent();
  await draft.clearContent();
}

/** Stores the last keystrokes when the page is left, and has the browser ask first if that may fail. */
export function guardDrafts() {
  document.addEventListener('visibilitychange', () => openDrafts.forEach((draft) => draft.saveRecords()));
  window.addEventListener('beforeunload', (event) => {
    for (const draft of openDrafts.values()) {
      if (!draft.record.saveBeforeUnload()) {
        event.preventDefault();
        event.returnValue = true;
      }
    }
  });
}
