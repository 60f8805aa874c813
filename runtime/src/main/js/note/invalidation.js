// Words why a received note may no longer be acted on, for a user who cannot see its card.
import { translate } from '../text/translate.js';

const isRetracted = (note) => note.retracted_by || note.origin_warning === 'retracted';

const isCorrected = (note) => note.corrected_by || note.missing_correction || note.origin_warning === 'corrected';

const isInDoubt = (note) => note.disputed_by || note.disputed_correction || note.origin_warning === 'disputed'
  || (note.kind === 'quarantined' && !note.retracts && !note.accepted_as);

/** Returns 'retracted', 'corrected', 'doubted', or false if nothing speaks against `note`. */
export const findInvalidation = (note) => note.direction === 'in'
  && ((isRetracted(note) && 'retracted') || (isCorrected(note) && 'corrected') || (Boolean(isInDoubt(note)) && 'doubted'));

/** Returns one sentence for each kind of invalidation among `notes`. */
export function describeInvalidations(notes) {
  const countNotes = (kind) => notes.filter((note) => findInvalidation(note) === kind).length;
  return ['retracted', 'corrected', 'doubted'].filter(countNotes).map((kind) => translate(`banner.${kind}`, { count: countNotes(kind) })).join(' ');
}

export const describeAnsweredNote = (note) => findInvalidation(note) && translate(`answered.${findInvalidation(note)}`);
