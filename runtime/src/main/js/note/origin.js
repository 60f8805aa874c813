// Words a referral that was sent onward: who first wrote it, and what has happened to it since.
import { formatPerson, formatTime } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createNotice } from '../ui/controls.js';

/** Returns whether the device wrote `note`, about an onward note. Its body ends in a reason, if it has one. */
export const isOnwardUpdate = (note) => Boolean(note.onward) && note.onward !== 'referral';

export const extractReason = (text) => text.split('\n\n').slice(1).join('\n\n');

/** Returns the warning of a received onward note, unless its own retraction or correction says as much. */
export const findOriginWarning = (note) => !note.retracted_by && !(note.corrected_by && note.origin_warning === 'corrected')
  && note.origin_warning;

/** Returns the badges of `note` as [tone, text]. */
export const listOriginBadges = (note) => [
  findOriginWarning(note) && ['danger', translate(`onward.badge.${note.origin_warning}`)],
  note.origin && ['neutral', translate('onward.from', { name: formatPerson(note.origin.sender_name, note.origin.sender_village) })],
];

/** Returns the number of the first sender's attachments that none of the conversation's `notes` has or awaits. */
export const countAwaitedAttachments = (note, notes) => (note.origin?.attachments ?? []).filter(({ sha256 }) =>
  !notes.some((other) => (other === note || other.in_reply_to === note.message_id)
    && other.attachments?.some((attachment) => attachment.sha256 === sha256))).length;

function describeOrigin({ origin, sender_name: senderName }) {
  const name = formatPerson(origin.sender_name, origin.sender_village);
  return [
    translate('onward.origin', { name, time: origin.sender_clock ? formatTime(origin.sender_clock) : '?' }),
    origin.author && translate('author.received', { author: origin.author, name: origin.sender_name }),
    translate(origin.verified ? 'onward.verified' : 'onward.unverified', { name: senderName }),
  ].filter(Boolean).join(' ');
}

export function createOriginNotices(note) {
  const received = note.direction === 'in';
  return [
    findOriginWarning(note) && createNotice('danger.origin-warning', translate(`onward.update.${note.origin_warning}`)),
    received && note.origin && createNotice(`${note.origin.verified ? 'neutral' : 'warning'}.origin`, describeOrigin(note)),
    received && note.origin?.sender_status === 'revoked' && createNotice('warning', translate('entry.sender.revoked')),
    note.awaitedCount > 0 && createNotice('neutral.awaited', translate('onward.awaited', { count: note.awaitedCount })),
  ];
}
