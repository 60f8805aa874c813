// The dialog in which a nurse sends a referral on to another facility.
import { RecipientPicker } from '../compose/recipient-picker.js';
import { getChangePath } from '../note/note-data.js';
import { callApi, isKeyConflict, isUnanswered } from '../platform/api.js';
import { createRandomId } from '../platform/bytes.js';
import { translate } from '../text/translate.js';
import { createAlert, createButton, createField, createGroup, createHint, createUserText } from '../ui/controls.js';
import { closeDialog, showDialog } from '../ui/dialog.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { showConfirmation } from '../ui/toast.js';

export const WITHOUT_NOTE = 'without-note';
const SEND = 'send';

/** By message id: the fields and the idempotency key of a dialog that has not finished. They are not stored. */
const unfinishedRequests = new Map();

/** Resolves with false if the user should be asked again. The key stays, so a repeat saves one note. */
async function postRequest(entry, request, alert) {
  const { key, destination, comment, urgent } = request;
  try {
    await callApi(getChangePath(entry, '/onward'),
      { method: 'POST', headers: { 'Idempotency-Key': key }, body: { destination, comment, priority: urgent ? 'urgent' : 'routine' } });
    showConfirmation(translate('compose.saved'));
    return true;
  } catch (error) {
    if (isKeyConflict(error)) {
      request.key = createRandomId();
    }
    showText(alert, (isKeyConflict(error) && translate('onward.conflict')) || (isUnanswered(error) && translate('compose.unconfirmed')) || error.message);
    return false;
  }
}

/** Resolves with WITHOUT_NOTE if the patient went on with no note, and only the status should say so. */
export async function showOnwardDialog(entry) {
  const request = unfinishedRequests.get(entry.message_id)
    ?? { key: createRandomId(), destination: '', comment: '', urgent: entry.priority === 'urgent' };
  unfinishedRequests.set(entry.message_id, request);
  const sendButton = createButton('button#dialog-confirm.primary', translate('compose.send'), () => closeDialog(SEND));
  const picker = new RecipientPicker((id) => Object.assign(sendButton, { disabled: !id }), [entry.destination, entry.sender]);
  await picker.refresh(await callApi('status'));
  picker.pickRecipient(request.destination);
  const comment = setAttributes(createUserText('textarea#onward-comment', request.comment), { rows: 2, autocomplete: 'off' });
  const urgentSwitch = Object.assign(setAttributes(createElement('input#onward-urgent'), { type: 'checkbox', role: 'switch' }), { checked: request.urgent });
  const alert = createAlert('onward-error');
  const heading = translate('onward.action');
  let result;
  do {
    result = await showDialog('dialog.stack', heading, createElement('h2', heading),
      createHint(translate('onward.explanation', { name: entry.sender_name })), alert, picker.element,
      createField(translate('onward.comment'), comment),
      createElement('label.row', createElement('div.grow', translate('note.urgent')), urgentSwitch),
      createGroup(createButton('button#dialog-cancel', translate('action.cancel'), () => closeDialog()), sendButton),
      createButton('button#onward-without-note.plain', translate('onward.withoutNote'), () => closeDialog(WITHOUT_NOTE)));
    Object.assign(request, { destination: picker.selectedId, comment: comment.value, urgent: urgentSwitch.checked });
  } while (result === SEND && !await postRequest(entry, request, alert));
  if (!document.body.classList.contains('no-access')) {
    unfinishedRequests.delete(entry.message_id);
  }
  return result;
}
