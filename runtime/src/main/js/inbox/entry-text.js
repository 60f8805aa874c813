// Words the state of an inbox entry, for its row and its card.
import { listOriginBadges } from '../note/origin.js';
import { describeRetraction } from '../note/retraction.js';
import { describeRelayedBadge, describeStatusBadge, isOutcome } from '../note/status.js';
import { translate } from '../text/translate.js';

/** Returns the title and explanation of an entry that has no text, or null for a note. */
export function describeAbsence(entry) {
  if (entry.kind === 'message' || entry.kind === 'quarantined') {
    return null;
  }
  const cause = entry.kind === 'gap' ? entry.reason : entry.kind;
  const count = (entry.last_sequence ?? entry.sequence) - entry.sequence + 1;
  return {
    title: translate(`absence.title.${cause}`, { count }),
    explanation: translate(`absence.explanation.${cause}`, { count }),
  };
}

/** Returns the entry's badges as [tone, text]. */
export function listEntryBadges(entry) {
  return [
    describeRetraction(entry),
    ...listOriginBadges(entry),
    entry.priority === 'urgent' && ['danger', translate('note.urgent')],
    entry.corrected_by && ['warning', translate('entry.replaced')],
    entry.missing_correction && ['danger', translate('entry.outdated')],
    entry.disputed_correction && ['danger', translate('dispute.correctionBadge')],
    entry.kind === 'quarantined' && !(entry.rejected && entry.retracts)
      && ['danger', translate(entry.rejected ? 'entry.rejected' : 'entry.quarantined')],
    entry.set_aside && ['warning', translate('entry.setAside')],
    entry.failing && ['warning', translate('entry.failing')],
    (entry.late || entry.possibly_late) && ['warning', translate(entry.late ? 'entry.late' : 'entry.possiblyLate')],
    entry.repeat_of && ['warning', translate('entry.repeat')],
    entry.recovered && !entry.read && ['warning', translate('entry.recovered')],
    entry.answered && ['success', translate('entry.answered')],
    entry.status && isOutcome(entry.status) && describeStatusBadge(entry),
    describeRelayedBadge(entry),
  ].filter(Boolean);
}

export const describeSetAside = (entry) => entry.set_aside && translate('entry.setAsideWarning', { reason: entry.set_aside.reason });

export function listEntryWarnings(entry) {
  return [
    entry.missing_correction && translate('entry.outdatedWarning', { name: entry.sender_name }),
    describeSetAside(entry),
    entry.possibly_forwarded && !entry.forwarded && translate('entry.possiblyForwarded'),
    (entry.late || entry.possibly_late) && translate(entry.late ? 'entry.lateWarning' : 'entry.possiblyLateWarning'),
    entry.corrects && entry.kind === 'message' && !entry.form?.is_correction && translate('entry.correctionWarning'),
    entry.corrects && entry.kind === 'quarantined' && !entry.accepted_as && translate('entry.quarantinedCorrection'),
    entry.repeated_as && translate('entry.originalWarning'),
    entry.repeat_of && translate('entry.repeatWarning'),
    entry.recovered && translate(entry.out_of_order ? 'entry.outOfOrderWarning' : 'entry.recoveredWarning'),
    entry.age_uncertain && translate('entry.ageWarning'),
    translate(`entry.sender.${entry.sender_status}`),
  ].filter(Boolean);
}
