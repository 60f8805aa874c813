// What a sent note's card says of its status, and the button that ends its follow-up.
import { getApiPath } from '../note/note-data.js';
import { createStatusHistory } from '../note/status.js';
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createNotice } from '../ui/controls.js';

function createFollowUpButton(note, statement) {
  const done = statement.followed_up;
  return createActionButton(done ? 'button.plain.undo-follow-up' : 'button.follow-up-done', translate(done ? 'action.undo' : 'status.markFollowedUp'),
    () => callApi(getApiPath(note), { method: 'PATCH', body: { followed_up: !done } }));
}

export const createSentStatusParts = (note) => [
  !note.overdue && !note.retracted_by && createNotice(note.status?.state === 'handled' ? 'neutral' : 'warning',
    translate(`status.explanation.${note.status?.state}`, { name: note.destination_name })),
  createStatusHistory(note, (statement) => (statement.follow_up_date && !note.deleted ? [createFollowUpButton(note, statement)] : [])),
];
