import { callApi } from './api.js';
import { startDraft } from './compose.js';
import { createBadge, createButton, createElement, createHint, createRow, renderList } from './dom.js';
import { formatCount, formatDuration, formatTime } from './format.js';
import { createNoteBody } from './note-body.js';
import { createPager } from './paging.js';
import { loadValue, saveValue } from './storage.js';

const MIN_SHOWN_DELAY_S = 600;
const MAX_SHOWN_UNREAD = 1000;

const getAfterIndex = createPager('inbox-more');
let renderedRange = '';

// A reset phone reuses inbox indexes, so each incarnation has its own read position.
const getReadKey = (status) => `read-index-${status.incarnation}`;

function createFooter(entry) {
  const delay = entry.delay_s >= MIN_SHOWN_DELAY_S
    ? ` · written ${formatDuration(entry.delay_s)} or more before`
    : '';
  return createRow(
    createHint(formatTime(entry.received_at) + delay),
    createButton('Reply', () => startDraft(entry.sender, entry.sender_name), 'button.plain'));
}

function createGap(entry) {
  const notes = formatCount(entry.last_sequence - entry.sequence + 1, 'note');
  return createElement('li.card.gap',
    createElement('h3', `${notes} from ${entry.sender_name} did not arrive`),
    createElement('p', 'The time limit passed on the way. Ask the sender what you missed.'),
    createFooter(entry));
}

function createMessage(entry) {
  const urgent = entry.priority === 'urgent';
  return createElement(urgent ? 'li.card.urgent' : 'li.card',
    createRow(
      createElement('h3', entry.sender_name),
      entry.unread && createBadge('success', 'New'),
      urgent && createBadge('danger', 'Urgent')),
    entry.senderReset && createHint(
      "The sender's phone was reset or replaced, so their notes may be missing or out of order."),
    createNoteBody(entry),
    createFooter(entry));
}

export function countUnread(status) {
  return Math.max(0, status.queues.inbox_count - loadValue(getReadKey(status), 0));
}

export async function refreshInbox(status) {
  const unreadCount = Math.min(MAX_SHOWN_UNREAD, countUnread(status));
  const afterIndex = getAfterIndex(status.queues.inbox_count, unreadCount);
  const range = [status.incarnation, afterIndex, status.queues.inbox_count].join();
  if (range === renderedRange) {
    return;
  }
  const page = await callApi(`inbox?after=${afterIndex}`);
  const readIndex = loadValue(getReadKey(status), 0);
  const incarnations = new Map();
  for (const entry of page.entries) {
    entry.unread = entry.index > readIndex;
    entry.senderReset = (incarnations.get(entry.sender) ?? entry.incarnation) !== entry.incarnation;
    incarnations.set(entry.sender, entry.incarnation);
  }
  renderList('inbox-list', page.entries.reverse(),
    (entry) => (entry.kind === 'gap' ? createGap(entry) : createMessage(entry)));
  saveValue(getReadKey(status), page.last_index);
  renderedRange = range;
}
