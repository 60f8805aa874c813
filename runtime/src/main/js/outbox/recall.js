// Takes a sent note back: by cancelling it if it provably never left, and otherwise by a retraction.
import { createAuthorField } from '../compose/author-field.js';
import { getApiPath } from '../note/note-data.js';
import { callApi, isUnanswered } from '../platform/api.js';
import { loadValue, saveValue } from '../platform/storage.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createAlert, createField, createNotice, createUserText } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { setAttributes, showText } from '../ui/dom.js';
import { showConfirmation } from '../ui/toast.js';

const CONFLICT = 409;
const MAX_REASON_LENGTH = 1000;
const UNSAVED_IDS_NAME = 'unsaved-retractions';

const confirmRecall = (question, explanation, actionLabel, fields = []) =>
  askConfirmation(question, explanation, actionLabel, 'destructive', { cancelLabel: translate('recall.keep'), fields });

/** By message id: the fields of a retraction that got no answer. They are patient data, so only the id is stored. */
const unsavedFields = new Map();

const listUnsavedIds = () => loadValue(UNSAVED_IDS_NAME, []);

function setUnsavedFields({ message_id: messageId }, fields) {
  const otherIds = listUnsavedIds().filter((id) => id !== messageId);
  saveValue(UNSAVED_IDS_NAME, fields ? [...otherIds, messageId] : otherIds);
  if (fields) {
    unsavedFields.set(messageId, fields);
  } else {
    unsavedFields.delete(messageId);
  }
}

/** Returns whether the user has confirmed a retraction of `note` that the device does not have. */
export const isRetractionUnsaved = (note) => listUnsavedIds().includes(note.message_id)
  && !note.deleted && (!isRecalled(note) || Boolean(note.retraction_repeatable));

export const createUnsavedRetractionNotice = (note) => [
  createNotice('danger', translate('retract.unsaved')),
  createActionButton('button.keep-note', translate('recall.keep'), () => setUnsavedFields(note, null)),
];

/** Asks again, with the same fields, while the device does not answer. */
async function retractNote(note, explanation) {
  const earlier = unsavedFields.get(note.message_id);
  const reasonInput = setAttributes(createUserText('input#retraction-reason', ''), { autocomplete: 'off', maxlength: MAX_REASON_LENGTH });
  const author = createAuthorField('retraction-author');
  const alert = createAlert();
  reasonInput.value = earlier?.reason ?? '';
  author.input.value = earlier?.author ?? '';
  author.element.open = author.input.value !== '';
  const fields = [alert, createField(translate('retract.reason'), reasonInput), author.element];
  while (await confirmRecall(translate('retract.question'), explanation, translate('retract.action'), fields)) {
    const body = { reason: reasonInput.value, author: author.input.value };
    setUnsavedFields(note, body);
    try {
      await callApi(`${getApiPath(note)}/retract`, { method: 'POST', body });
      setUnsavedFields(note, null);
      showConfirmation(translate('retract.done'));
      return;
    } catch (error) {
      showText(alert, isUnanswered(error) ? translate('retract.unanswered') : error.message);
    }
  }
}

async function cancelNote(note) {
  const name = note.destination_name;
  if (!await confirmRecall(translate('cancel.question'), translate('cancel.explanation', { name }), translate('cancel.action'))) {
    return;
  }
  try {
    await callApi(`${getApiPath(note)}/cancel`, { method: 'POST' });
    showConfirmation(translate('cancel.done'));
  } catch (error) {
    if (error.status !== CONFLICT) {
      throw error;
    }
    await retractNote(note, translate('cancel.tooLate', { name }));
  }
}

export const isRecalled = (note) => note.state === 'cancelled' || Boolean(note.retracted_by);

/** Creates the button that cancels or retracts `note`, if either is possible. */
export function createRecallButton(note) {
  if (note.cancellable) {
    return createActionButton('button.plain.cancel-note', translate('cancel.action'), () => cancelNote(note));
  }
  return note.retractable && createActionButton('button.plain.retract-note', translate('retract.action'),
    () => retractNote(note, translate(note.location === 'only_here' ? 'retract.onlyHere' : 'retract.explanation',
      { name: note.destination_name })));
}
