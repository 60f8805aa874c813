// Words the state of a sent note. Chances are given in tenths, because they are no more exact.
import { describeRetraction } from '../note/retraction.js';
import { callApi } from '../platform/api.js';
import { formatDuration } from '../text/format.js';
import { translate } from '../text/translate.js';
import { describeLocationBadge } from './whereabouts.js';

const DAY_S = 86400;
const UNLIKELY_BELOW = 0.5;
const PROBABLY_ARRIVED_FROM = 0.7;
const STATE_TONES = { saved: 'warning', delivered: 'success', cancelled: 'neutral' };

const formatChance = (probability) =>
  translate('forecast.chance', { count: Math.min(9, Math.max(1, Math.round(10 * probability))) });

export const hasFailed = ({ state }) => state === 'expired_unconfirmed' || state === 'undeliverable';

/** Returns whether the user has yet to act on the note's warning. */
export const isUnhandled = (note) => !note.dismissed && !note.resent_as;

export async function listOverdueNotes() {
  return (await callApi('messages?overdue=true')).messages.filter(isUnhandled);
}

/** Returns the note's badges as [tone, text]. */
export function listDeliveryBadges(note) {
  const attachmentFailed =
    note.attachments?.some((attachment) => hasFailed(attachment) || attachment.state === 'too_large');
  return [
    [STATE_TONES[note.state] ?? 'danger', translate(`delivery.state.${note.state}`)],
    describeRetraction(note),
    note.priority === 'urgent' && ['danger', translate('note.urgent')],
    describeLocationBadge(note),
    attachmentFailed && !hasFailed(note) && note.state !== 'cancelled' && ['warning', translate('delivery.attachmentFailed')],
    note.resent_as && ['neutral', translate('delivery.resent')],
  ].filter(Boolean);
}

export const describeState = (note) =>
  translate(`delivery.reason.${note.reason}`) || translate(`delivery.explanation.${note.state}`);

/** Returns when a note without a receipt is expected to arrive. */
export function describeArrival(note) {
  if (note.state !== 'saved' || note.retracted_by || note.arrival_probability_24h === undefined) {
    return '';
  }
  if (note.likely_arrival_in_s === null) {
    return translate('forecast.distant');
  }
  if (note.likely_arrival_in_s <= 0) {
    return translate('forecast.arrived', { chance: formatChance(note.arrived_probability) });
  }
  return translate(note.age_s < DAY_S ? 'forecast.firstDay' : 'forecast.later', {
    duration: formatDuration(note.likely_arrival_in_s),
    chance: formatChance(note.arrival_probability_24h),
  });
}

/** Returns the warning of a note that the user should follow up by other means, if it is one. */
export function describeWarning(note) {
  if (note.retracted_by) {
    return '';
  }
  if (note.overdue) {
    return translate(note.arrived_probability >= PROBABLY_ARRIVED_FROM ? 'warning.receiptOverdue' : 'warning.overdue');
  }
  if (note.loss_suspected) {
    return translate(note.replication === 'single_member' ? 'warning.lost' : 'warning.oneCopy', { name: note.destination_name });
  }
  return note.priority === 'urgent' && note.arrival_probability_24h < UNLIKELY_BELOW ? translate('warning.unlikely') : '';
}
