// A note's row in the inbox or the outbox.
import { translate } from '../text/translate.js';
import {
  createBadge, createGroup, createHint, createLink, createNotice, createRow, createUserText,
} from '../ui/controls.js';
import { createElement, moveFocus, setAttributes } from '../ui/dom.js';
import { isPhoto } from './attachment.js';
import { getFragment, loadSummary, loadSummaryById } from './note-data.js';

function describeAttachments(attachments = []) {
  const key = attachments.every(isPhoto) ? 'note.photoCount' : 'note.attachmentCount';
  return attachments.length > 0 && ['neutral', translate(key, { count: attachments.length })];
}

/** Completes `row` with what received and sent notes have in common. */
export async function describeRow(note, row) {
  return {
    ...row,
    href: getFragment(note),
    urgent: note.priority === 'urgent',
    summary: row.absence || await loadSummary(note),
    quote: note.in_reply_to && !note.origin && translate('note.inReplyTo', { summary: await loadSummaryById(note.in_reply_to) }),
    badges: [
      row.unread && ['new', translate('entry.new')],
      ...row.badges,
      note.in_reply_to && !note.retracts && !note.onward && ['neutral', translate('note.reply')],
      note.origin && note.direction === 'out' && ['neutral', translate('onward.badge.referral')],
      note.author && !note.origin && ['neutral', translate('author.badge', { author: note.author })],
      describeAttachments(note.attachments),
    ].filter(Boolean),
  };
}

export const createPerson = (tag, name, village) =>
  createElement(`${tag}.person`, createElement('bdi.name', name), ' ', village && createElement('bdi.village', village));

export const createBadges = (badges = []) => createGroup(...badges.map(([tone, text]) => createBadge(tone, text)));

export function createNoteRow(row) {
  const link = createLink('a.note-row', row.href,
    createRow(createPerson('p', row.name, row.village), createElement('span.time', row.time)),
    row.summary && createUserText('p.summary', row.summary),
    row.quote && createUserText('p.quote', row.quote),
    createBadges(row.badges),
    createHint(row.hint),
    createNotice('danger', row.warning),
    createNotice('neutral', row.advice));
  link.classList.add(...['urgent', 'unread', 'absence'].filter((name) => row[name]));
  return createElement('li', link);
}

/** Highlights the row of the open note. When that note closes, its row gets the focus back. */
export function markOpenRow(container) {
  for (const link of container.querySelectorAll('.note-row')) {
    const open = link.hash === location.hash;
    if (!open && link.hasAttribute('aria-current') && document.activeElement === document.body) {
      moveFocus(link.parentElement);
    }
    setAttributes(link, { 'aria-current': open });
  }
}
