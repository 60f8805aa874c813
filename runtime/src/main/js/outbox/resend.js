import { RecipientPicker } from '../compose/recipient-picker.js';
import { callApi, isKeyConflict } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createButton, createGroup } from '../ui/controls.js';
import { closeDialog, showDialog } from '../ui/dialog.js';
import { isRecalled } from './recall.js';

/** The device copies the author and attachments of the first note, and the note that it replied to. */
async function resendNote(note, destination) {
  const saved = await callApi('messages', {
    method: 'POST',
    headers: { 'Idempotency-Key': `resend-${note.cancelled_resend ?? note.message_id}` },
    body: {
      destination,
      resend_of: note.message_id,
      body_base64: note.body_base64,
      content_type: note.content_type,
      priority: note.priority,
    },
  }).catch((error) => {
    throw isKeyConflict(error) ? new Error(translate('resend.conflict')) : error;
  });
  location.hash = `outbox/${saved.message_id}`;
}

/** Resolves with the id that the user picks, or '' if she cancels. */
async function askRecipient() {
  const sendButton = createButton('button#dialog-confirm.primary', translate('compose.send'),
    () => closeDialog(picker.selectedId));
  const picker = new RecipientPicker((id) => Object.assign(sendButton, { disabled: !id }));
  sendButton.disabled = true;
  await picker.refresh(await callApi('status'));
  return showDialog('dialog.stack', translate('resend.other'), picker.element,
    createGroup(createButton('button', translate('action.cancel'), () => closeDialog()), sendButton));
}

async function readdressNote(note) {
  const destination = await askRecipient();
  if (destination) {
    await resendNote(note, destination);
  }
}

/** Creates the buttons that send a note again, to its recipient if `addressable` or to another. */
export function createResendButtons(note) {
  if (isRecalled(note)) {
    return createActionButton('button.primary.wide.readdress', translate('resend.correct'), () => readdressNote(note));
  }
  return createGroup(
    note.addressable
      && createActionButton('button.primary.resend', translate('resend.same'), () => resendNote(note, note.destination)),
    !note.retracts && createActionButton('button.readdress', translate('resend.other'), () => readdressNote(note)));
}
