// Words the state of a sent note.
import { isPhoto } from '../note/attachment.js';
import { describeRetraction } from '../note/retraction.js';
import { describeCorrectionBadge, describeFollowUpBadge, describeRelayedBadge, describeStatusBadge } from '../note/status.js';
import { callApi } from '../platform/api.js';
import { formatDuration } from '../text/format.js';
import { translate } from '../text/translate.js';
import { describeLocationBadge } from './whereabouts.js';

const DAY_S = 86400;
const RECENT_LOSS_S = 10 * DAY_S;
const STATE_TONES = { saved: 'warning', delivered: 'success', cancelled: 'neutral' };

export const hasFailed = ({ state }) => state === 'expired_unconfirmed' || state === 'undeliverable';

export const isReplaced = (note) => Boolean(note.resent_as || note.corrected_by);

/** Returns whether the user has yet to act on the note's warning. */
export const isUnhandled = (note) => !note.dismissed && !isReplaced(note);

/** A lost disk warns of every note that it had. The old ones must not bury an urgent warning. */
export const isOldLoss = (note) => !note.overdue && note.age_s > RECENT_LOSS_S;

export async function listOverdueNotes() {
  return (await callApi('messages?overdue=true')).messages.filter(isUnhandled);
}

const countDelivered = (attachments) => attachments.filter(({ state }) => state === 'delivered').length;

/** Returns whether the text of a sent note has a receipt, and one of its attachments has none. */
export const isPartlyDelivered = ({ state, direction, attachments = [], attachments_pending: pending }) =>
  state === 'delivered' && direction !== 'member' && (pending || countDelivered(attachments) < attachments.length);

function describeAttachmentReceipts({ attachments = [] }) {
  const key = attachments.every(isPhoto) ? 'delivery.photosDelivered' : 'delivery.attachmentsDelivered';
  return ['warning', translate(key, { delivered: countDelivered(attachments), count: attachments.length })];
}

/** A note is retracted only once its destination knows that. */
function describeSentRetraction(note) {
  if (!note.retraction_state || note.retraction_state === 'delivered') {
    return describeRetraction(note);
  }
  return note.retraction_state === 'saved'
    ? ['warning', translate('delivery.retractionPending')]
    : ['danger', translate('delivery.retractionFailed')];
}

/** A phone that has left the programme gets no receipts for the notes that are on their way. */
const mayStillArrive = ({ state, reason }) => state === 'expired_unconfirmed' && reason === 'sender_revoked';

/** Returns the note's badges as [tone, text]. */
export function listDeliveryBadges(note) {
  const attachmentFailed =
    note.attachments?.some((attachment) => hasFailed(attachment) || attachment.state === 'too_large');
  const partial = isPartlyDelivered(note);
  const tone = partial || note.loss_suspected ? 'warning' : STATE_TONES[note.state] ?? 'danger';
  return [
    [tone, translate(partial ? 'delivery.textDelivered' : `delivery.state.${mayStillArrive(note) ? 'unknown' : note.state}`)],
    partial && describeAttachmentReceipts(note),
    !note.retracted_by && describeStatusBadge(note),
    !note.retracted_by && describeRelayedBadge(note),
    describeCorrectionBadge(note),
    describeFollowUpBadge(note),
    describeSentRetraction(note),
    note.priority === 'urgent' && ['danger', translate('note.urgent')],
    describeLocationBadge(note),
    attachmentFailed && !hasFailed(note) && note.state !== 'cancelled' && ['warning', translate('delivery.attachmentFailed')],
    note.resent_as && ['neutral', translate('delivery.resent')],
    note.corrected_by && ['neutral', translate('delivery.corrected')],
  ].filter(Boolean);
}

export const describeState = (note) => (mayStillArrive(note) ? translate('delivery.explanation.unknown')
  : translate(`delivery.reason.${note.reason}`) || translate(`delivery.explanation.${note.state}`));

/** Returns how long the last receipts from the destination of a note without a receipt took. */
export function describeReceiptDelays(note) {
  const delays = note.retracted_by ? [] : note.recent_receipt_delays_s ?? [];
  return delays.length === 0 ? '' : translate('delivery.receiptDelays', {
    delays: delays.map((delay) => (delay === null ? translate('delivery.noReceipt') : formatDuration(delay))).join(', '),
  });
}

/** Warns of an urgent note without a receipt, unless most of the last receipts came within a day. */
function describeRouteWarning({ priority, destination_name: name, recent_receipt_delays_s: delays }) {
  if (priority !== 'urgent' || !delays || 2 * delays.filter((delay) => delay !== null && delay <= DAY_S).length > delays.length) {
    return '';
  }
  return translate(delays.length === 0 ? 'warning.unprovenRoute' : 'warning.slowRoute', { name });
}

/** Returns the warning of a note that the user should follow up by other means, if it is one. */
export function describeWarning(note) {
  if (note.retracted_by) {
    return '';
  }
  if (note.overdue) {
    return translate(note.status?.state === 'unseen' ? 'warning.unseen' : 'warning.overdue', { name: note.destination_name });
  }
  if (note.loss_suspected) {
    const advice = translate(note.deleted ? 'warning.askRecipient' : 'warning.sendAgain');
    return `${translate(note.replication === 'unconfirmed' ? 'warning.oneCopy' : 'warning.lost', { name: note.destination_name })} ${advice}`;
  }
  return describeRouteWarning(note);
}
