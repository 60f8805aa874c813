// A note is an inbox or outbox entry of the API, with `direction` 'in' or 'out'.
import { callIfPresent, encodeQuery } from '../platform/api.js';
import { decodeText } from '../platform/bytes.js';
import { joinParts } from '../text/format.js';
import { CATALOG } from '../text/language.js';
import { translate } from '../text/translate.js';
import { isOnwardUpdate } from './origin.js';

const SUMMARY_LENGTH = 160;
const MAX_CACHED_SUMMARIES = 2000;
const XML_TYPE = /^(text|application)\/xml/i;

/** The field of a form that makes its submission urgent. The note's badge shows it. */
const PRIORITY_FIELD = 'vikela_priority';

const summaries = new Map();
const notesById = new Map();
let storeVersion = '';

export const isDeleted = (note) => note.kind === 'deleted' || note.deleted === true;

export const getApiPath = (note) => (note.direction === 'in' ? `inbox/${note.index}` : `messages/${note.message_id}`);

/**
 * Returns the path of a call that changes `note`. It fails if a restore has given the index to another note. The id
 * proves that the user saw the note, and not the gap that stood for it before a repair.
 */
export const getChangePath = (note, suffix = '') => getApiPath(note) + suffix
  + (note.direction === 'in' ? `?${encodeQuery({ device_epoch: note.device_epoch, message_id: note.message_id })}` : '');

export const getFragment = (note) => (note.direction === 'in' ? `#inbox/${note.index}` : `#outbox/${note.message_id}`);

export const getBody = (note) => note.quarantined_body_base64 ?? note.body_base64 ?? '';

/** Resolves with the questions and answers of an ODK submission, or null for another note. */
export async function loadForm(note) {
  const form = XML_TYPE.test(note.content_type) ? await callIfPresent(`${getApiPath(note)}/answers?language=${CATALOG.language}`) : null;
  return form && { ...form, answers: form.answers.filter((answer) => answer.label !== PRIORITY_FIELD || !answer.value) };
}

/** Starts with the patient, since a row shows only the first words. */
function summarizeForm(form) {
  const { patient = '', instance_name: instanceName } = form;
  const values = form.answers.filter((answer) => !answer.attachment && !answer.metadata).map((answer) => answer.value);
  return joinParts(form.is_correction && translate('form.corrected'), patient, form.form_title,
    ...[instanceName, ...values].filter((value) => !` ${patient} `.includes(` ${value} `)));
}

/** Returns the start of a note's text, or of its `form`'s answers, on one line. */
export function summarizeNote(note, form) {
  if (note.direction === 'in' && note.corrected_by) {
    return translate('entry.replacedSummary');
  }
  if (isOnwardUpdate(note)) {
    return translate(`onward.update.${note.onward}`);
  }
  const text = form ? summarizeForm(form) : decodeText(getBody(note)) ?? translate('note.file');
  const characters = Array.from(text.replace(/\s+/g, ' ').trim().slice(0, 2 * SUMMARY_LENGTH));
  return characters.slice(0, SUMMARY_LENGTH).join('') + (characters.length > SUMMARY_LENGTH ? '…' : '');
}

/** Resolves with a note's summary. That of a submission is cached once its form's labels are known. */
export async function loadSummary(note) {
  const key = [note.direction, note.index, note.message_id, note.corrected_by].join();
  if (isDeleted(note)) {
    summaries.delete(key);
  } else if (summaries.has(key)) {
    return summaries.get(key);
  }
  const form = await loadForm(note);
  const summary = summarizeNote(note, form);
  if (summaries.size >= MAX_CACHED_SUMMARIES) {
    summaries.clear();
  }
  if (form?.form_available) {
    summaries.set(key, summary);
  }
  return summary;
}

/** Empties the cache of findNoteById if the device has committed anything since the last `status`. */
export function expireCachedNotes(status) {
  const version = [status.epoch, status.storage.commit_count].join();
  if (version !== storeVersion) {
    storeVersion = version;
    notesById.clear();
  }
}

/** Resolves with the note with `messageId`, unless it was deleted or is not on this device. */
export function findNoteById(messageId) {
  if (messageId && !notesById.has(messageId)) {
    const lookup = callIfPresent(`conversations/${messageId}`).then((conversation) =>
      conversation?.entries.find((entry) => entry.message_id === messageId && !isDeleted(entry)));
    lookup.catch(() => notesById.delete(messageId));
    notesById.set(messageId, lookup);
  }
  return notesById.get(messageId);
}

/** Resolves with the summary of the note with `messageId`, which may have been deleted. */
export async function loadSummaryById(messageId) {
  const note = await findNoteById(messageId);
  return (note && await loadSummary(note)) || translate('note.unknownOriginal');
}
