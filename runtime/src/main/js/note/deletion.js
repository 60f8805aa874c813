import { discardDraft, getReplyDraftName, resolveDraftName } from '../compose/draft.js';
import { dismissErasedReply } from '../compose/erased-replies.js';
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { askConfirmation } from '../ui/dialog.js';
import { showConfirmation } from '../ui/toast.js';
import { getChangePath } from './note-data.js';

const CONFLICT = 409;

/** Resolves with false if the reply must stay, because it is still on its way. */
function deleteReply(messageId) {
  return callApi(`messages/${messageId}`, { method: 'DELETE' })
    .then(() => true, (error) => (error.status === CONFLICT ? false : Promise.reject(error)));
}

/** Creates the button that erases `note` and the user's replies to it, after she has confirmed `explanation`. */
export function createDeleteButton(note, explanation) {
  const count = note.ownReplyIds.length;
  const fullExplanation = [
    explanation,
    count > 0 && translate('delete.replies', { count }),
    (note.corrects || note.corrected_by) && translate('delete.versions'),
    note.retracted_by && translate('delete.retraction'),
  ].filter(Boolean).join(' ');
  return createActionButton('button.plain.delete', translate('delete.action'), async () => {
    if (await askConfirmation(translate('delete.question'), fullExplanation, translate('delete.action'))) {
      await callApi(getChangePath(note), { method: 'DELETE' });
      await discardDraft(resolveDraftName(getReplyDraftName(note)));
      await dismissErasedReply(note.message_id);
      const erased = await Promise.all(note.ownReplyIds.map(deleteReply));
      showConfirmation(translate(erased.every(Boolean) ? 'delete.done' : 'delete.replyKept'));
    }
  });
}
