import { callApi } from './api.js';
import { startDraft } from './compose.js';
import { createBadge, createButton, createElement, createHint, createRow, renderList } from './dom.js';
import { formatCount, formatDuration, formatTime } from './format.js';
import { createNoteBody } from './note-body.js';
import { createPager } from './paging.js';
import { listUnreadIndexes, markRead } from './read-state.js';

const MIN_SHOWN_DELAY_S = 600;
const MAX_SHOWN_UNREAD = 1000;

const SENDER_WARNINGS = {
  replaced: 'It was written on a phone that has since been replaced.',
  revoked: 'The phone that wrote it has left the programme, and may have been stolen.',
  unverified: 'This phone was reset, and cannot yet confirm that the sender is still in the programme.',
};

const GAP_REASONS = {
  expired: ['did not arrive', 'The time limit passed on the way.'],
  damaged: ['cannot be read', "A phone's storage was damaged."],
};

const getAfterIndex = createPager('inbox-more');
let renderedRange = '';

function createFooter(entry) {
  const delay = entry.delay_s >= MIN_SHOWN_DELAY_S
    ? ` · written ${formatTime(entry.sent_at)}, ${formatDuration(entry.delay_s)} before`
    : '';
  return createRow(
    createHint(formatTime(entry.received_at) + delay),
    createButton('Reply', () => startDraft(entry.sender, entry.sender_name), 'button.plain'));
}

function createGap(entry) {
  const notes = formatCount(entry.last_sequence - entry.sequence + 1, 'note');
  const [outcome, cause] = GAP_REASONS[entry.reason];
  return createElement('li.card.gap',
    createElement('h3', `${notes} from ${entry.sender_name} ${outcome}`),
    createElement('p', `${cause} Ask the sender what you missed.`),
    createFooter(entry));
}

async function acceptEntry(entry) {
  try {
    await callApi(`inbox/${entry.index}/accept`, { method: 'POST' });
  } finally {
    dispatchEvent(new Event('refresh'));
  }
}

function createQuarantine(entry) {
  return entry.accepted_as
    ? [createHint('It was accepted, and is listed again above.')]
    : [
      createElement('p.banner', 'Check with the sender before you act on this note.'),
      createButton('Accept this note', () => acceptEntry(entry)),
    ];
}

function createMessage(entry) {
  const quarantined = entry.kind === 'quarantined';
  const badges = [
    quarantined && createBadge('danger', 'Quarantined'),
    entry.late && createBadge('warning', 'Late'),
    entry.repeat_of && createBadge('warning', 'Repeat'),
    entry.unread && entry.recovered && createBadge('warning', 'Recovered'),
  ].filter(Boolean);
  const warnings = [
    entry.late && 'It arrived after its time limit.',
    entry.repeat_of && 'You have received this note before.',
    entry.age_uncertain && 'A phone was switched off on the way, so its age is uncertain.',
    SENDER_WARNINGS[entry.sender_status],
    entry.senderReset &&
      "The sender's phone was reset or replaced, so their notes may be missing or out of order.",
  ].filter(Boolean);
  const urgent = entry.priority === 'urgent';
  return createElement(urgent ? 'li.card.urgent' : 'li.card',
    createRow(
      createElement('h3', entry.sender_name),
      entry.unread && createBadge('success', 'New'),
      urgent && createBadge('danger', 'Urgent')),
    badges.length > 0 && createElement('div.row', ...badges),
    warnings.length > 0 && createHint(warnings.join(' ')),
    createNoteBody({ ...entry, body_base64: entry.quarantined_body_base64 ?? entry.body_base64 }),
    ...(quarantined ? createQuarantine(entry) : []),
    createFooter(entry));
}

export async function refreshInbox(status) {
  const unreadIndexes = listUnreadIndexes();
  const lastIndex = status.queues.inbox_count;
  const unreadSpan = unreadIndexes.length === 0 ? 0 : lastIndex - unreadIndexes[0] + 1;
  const afterIndex = getAfterIndex(lastIndex, Math.min(MAX_SHOWN_UNREAD, unreadSpan));
  const range = [status.epoch, status.roster_version, status.roster_current, afterIndex, lastIndex].join();
  if (range === renderedRange) {
    return;
  }
  const page = await callApi(`inbox?after=${afterIndex}`);
  const incarnations = new Map();
  for (const entry of page.entries) {
    entry.unread = unreadIndexes.includes(entry.index);
    entry.senderReset = (incarnations.get(entry.sender) ?? entry.incarnation) !== entry.incarnation;
    incarnations.set(entry.sender, entry.incarnation);
  }
  renderList('inbox-list', page.entries.reverse(),
    (entry) => (entry.kind === 'gap' ? createGap(entry) : createMessage(entry)));
  markRead(status);
  renderedRange = range;
}
