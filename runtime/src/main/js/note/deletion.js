import { discardDraft, getReplyDraftName, resolveDraftName } from '../compose/draft.js';
import { dismissErasedReply } from '../compose/erased-replies.js';
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { askConfirmation } from '../ui/dialog.js';
import { showConfirmation } from '../ui/toast.js';
import { getChangePath } from './note-data.js';

/** Creates the button that erases `note`, after the user has confirmed `explanation`. */
export function createDeleteButton(note, explanation) {
  return createActionButton('button.plain.delete', translate('delete.action'), async () => {
    if (await askConfirmation(translate('delete.question'), explanation, translate('delete.action'))) {
      // The id proves that the user saw the note, and not the gap that stood for it before a repair.
      const precondition = note.direction === 'in' ? `&message_id=${note.message_id}` : '';
      await callApi(getChangePath(note) + precondition, { method: 'DELETE' });
      await discardDraft(resolveDraftName(getReplyDraftName(note)));
      await dismissErasedReply(note.message_id);
      showConfirmation(translate('delete.done'));
    }
  });
}
