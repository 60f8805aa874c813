// Words a retraction and the note that it retracts, at either end.
import { translate } from '../text/translate.js';
import { createNotice } from '../ui/controls.js';
import { findInvalidation } from './invalidation.js';

/** Returns the note's badge as [tone, text], if it is retracted or a retraction. */
export const describeRetraction = (note) => (note.retracted_by && ['danger', translate('retracted.badge')])
  || (note.disputed_by && ['danger', translate('dispute.badge')])
  || (note.retracts && ['warning', translate(note.rejected ? 'retraction.rejectedBadge' : 'retraction.badge')]);

/** Returns the id of the retraction of `note`. For a colleague's reply, only its conversation's `notes` tell. */
export const findRetractionId = (note, notes) =>
  note.retracted_by ?? (note.direction === 'member'
    && notes.find((other) => other.retracts === note.message_id && other.sender === note.sender)?.message_id);

function describeOwnEffect(retraction) {
  if (retraction.kind !== 'quarantined') {
    return translate('retraction.notice');
  }
  return translate(retraction.rejected ? 'retraction.rejected' : 'retraction.disputed');
}

export function createRetractionNotices(entry) {
  return [
    entry.retracts && createNotice('warning', describeOwnEffect(entry)),
    entry.retracted_by && createNotice('danger', translate(entry.forwarded ? 'retracted.forwarded' : 'retracted.notice')),
    entry.disputed_by && !entry.rejected && createNotice('danger', translate('dispute.notice', { name: entry.sender_name })),
    entry.rejected_retraction && entry.kind === 'message' && !findInvalidation(entry) && createNotice('neutral', translate('dispute.rejected')),
  ];
}
