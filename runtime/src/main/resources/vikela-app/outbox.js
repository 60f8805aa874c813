import { callApi } from './api.js';
import { startDraft } from './compose.js';
import {
  createBadge, createButton, createElement, createHint, createRow, renderList, showText,
} from './dom.js';
import { describeArrival, describeWarning } from './forecast.js';
import { formatCount, formatTime } from './format.js';
import { createNoteBody, decodeText } from './note-body.js';
import { createPager } from './paging.js';
import { loadValue, saveValue } from './storage.js';

const STATES = {
  saved: ['warning', 'Saved', 'No receipt yet'],
  delivered: ['success', 'Delivered', 'It reached their inbox'],
  expired_unconfirmed: ['danger', 'Expired', 'No receipt came, so it may not have arrived'],
  undeliverable: ['danger', 'Undeliverable', 'It cannot be delivered'],
};
const REASONS = {
  destination_reset: 'Their phone was reset',
  destination_replaced: 'Their phone was replaced',
  destination_revoked: 'Their phone has left the programme',
  sender_revoked: 'This phone has left the programme',
  damaged: "This phone's storage was damaged",
};

const CHANGING_FIELDS = ['age_s', 'min_age_s', 'arrival_probability_24h', 'arrived_probability', 'likely_arrival_in_s'];

const getAfterIndex = createPager('outbox-more');
const bodiesByMessageId = new Map();
let overdueNotes = [];

function dismissPrompt(note) {
  saveValue('escalated', [...loadValue('escalated', []), note.message_id]);
  dispatchEvent(new Event('refresh'));
}

function createResendButton(note) {
  const text = note.state !== 'saved' && note.body_base64 && decodeText(note.body_base64);
  return text && createButton('Send again',
    () => startDraft(note.destination, note.destination_name, text, note.priority === 'urgent'),
    'button.plain');
}

function createNote(note) {
  const [tone, label, explanation] = STATES[note.state];
  const urgent = note.priority === 'urgent';
  const details = [urgent && 'Urgent', formatTime(note.saved_at), REASONS[note.reason] ?? explanation];
  return createElement(urgent ? 'li.card.urgent' : 'li.card',
    createRow(createElement('h3', `To ${note.destination_name}`), createBadge(tone, label)),
    note.body_base64 && createNoteBody(note),
    note.state === 'saved' && note.age_uncertain &&
      createHint('This phone was switched off or its clock changed, so the age of this note is uncertain.'),
    note.arrival && createHint(note.arrival),
    note.warning && createElement('p.banner', note.warning),
    note.warning && createButton('I have reached them another way', () => dismissPrompt(note)),
    createRow(
      createHint(details.filter(Boolean).join(' · ')),
      note.state !== 'delivered' && createResendButton(note)));
}

/** Adds the note's body, which the device keeps until delivery, and replaces changing figures by text. */
async function prepareNote(note) {
  if (note.state !== 'delivered' && !bodiesByMessageId.has(note.message_id)) {
    bodiesByMessageId.set(note.message_id, (await callApi(`messages/${note.message_id}`)).body_base64);
  }
  return {
    ...note,
    ...Object.fromEntries(CHANGING_FIELDS.map((name) => [name, undefined])),
    arrival: describeArrival(note),
    warning: !loadValue('escalated', []).includes(note.message_id) && describeWarning(note),
    body_base64: bodiesByMessageId.get(note.message_id),
  };
}

/** Finds the overdue notes, and points to them from every view but the outbox. */
export async function refreshOverdue(bannerVisible) {
  const { messages } = await callApi('messages?overdue=true');
  const escalatedIds = new Set(loadValue('escalated', []));
  overdueNotes = messages.filter((note) => !escalatedIds.has(note.message_id));
  showText('overdue-banner', bannerVisible && overdueNotes.length > 0 &&
    `${formatCount(overdueNotes.length, 'urgent note')} overdue. Reach the recipient another way.`);
}

export async function refreshOutbox(status) {
  const { messages } = await callApi(`messages?after=${getAfterIndex(status.queues.outbox_count)}`);
  const overdueIds = new Set(overdueNotes.map((note) => note.message_id));
  const notes = [
    ...overdueNotes,
    ...messages.reverse().filter((note) => !overdueIds.has(note.message_id)),
  ];
  renderList('outbox-list', await Promise.all(notes.map(prepareNote)), createNote);
}
