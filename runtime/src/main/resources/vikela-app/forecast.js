// Words a note's forecast. Chances are given in tenths, because they are no more exact than that.
import { formatDuration } from './format.js';

const DAY_S = 86_400;
const UNLIKELY_BELOW = 0.5;
const PROBABLY_ARRIVED_FROM = 0.7;
const ADVICE = 'Do not wait for it: call, send someone, or go yourself.';

const formatChance = (probability) => `${Math.min(9, Math.max(1, Math.round(10 * probability)))} in 10`;

/** Returns when a note without a receipt is expected to arrive. */
export function describeArrival(note) {
  if (note.state !== 'saved' || note.arrival_probability_24h === undefined) {
    return '';
  }
  if (note.likely_arrival_in_s === null) {
    return 'It may take more than three days, or not arrive in time.';
  }
  if (note.likely_arrival_in_s <= 0) {
    return `It may have arrived already (${formatChance(note.arrived_probability)}). A receipt takes time to come back.`;
  }
  const chance = note.age_s < DAY_S ? ` Chance within a day: ${formatChance(note.arrival_probability_24h)}.` : '';
  return `Likely to arrive in about ${formatDuration(note.likely_arrival_in_s)}.${chance}`;
}

/** Returns the warning for an urgent note that is overdue or unlikely to arrive, if it is. */
export function describeWarning(note) {
  if (note.overdue) {
    return note.arrived_probability >= PROBABLY_ARRIVED_FROM
      ? 'Its receipt is overdue, though the note has probably arrived. Check another way if you can.'
      : `This note is overdue. ${ADVICE}`;
  }
  const unlikely = note.priority === 'urgent' && note.arrival_probability_24h < UNLIKELY_BELOW;
  return unlikely ? `This note is unlikely to arrive within a day. ${ADVICE}` : '';
}
