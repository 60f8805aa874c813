import { describeWithdrawal } from '../alert/alert-text.js';
import { decodeBase64, decodeText } from '../platform/bytes.js';
import { saveBase64 } from '../platform/download.js';
import { formatBytes, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createButton, createHint, createNotice, createUserText } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';
import { createAttachment } from './attachment.js';
import { getBody } from './note-data.js';
import { extractReason, isOnwardUpdate } from './origin.js';

function createAnswer(answer, attachments) {
  const attachment = attachments.find(({ name }) => name === answer.attachment);
  return createElement('dl',
    createUserText('dt', answer.label),
    createUserText('dd', attachment
      ? createAttachment(attachment, answer.label)
      : answer.value || createHint(translate('form.noAnswer'))));
}

/** XLSForm puts its metadata first, where it would push the patient off the screen. */
const isFormDetail = (answer) => answer.metadata && answer.depth === 0;

/** Puts the answers of each group into a box, so that one after the group's end is not read as part of it. */
function createAnswers(form, attachments, isValidReceived) {
  const root = createElement('div.answers',
    createUserText('h4', joinParts(form.form_title, form.instance_name)),
    createNotice('warning', form.is_correction && isValidReceived && translate('form.correction')),
    createNotice('danger', form.form_withdrawal && describeWithdrawal('form.withdrawn', form.form_withdrawal.reason)),
    form.form_available === false && createHint(translate('form.unavailable')));
  const groupsByDepth = [root];
  for (const answer of form.answers.filter((other) => !isFormDetail(other))) {
    const isHeading = (answer.value ?? null) === null;
    const element = isHeading ? createElement('section', createUserText('h5', answer.label)) : createAnswer(answer, attachments);
    groupsByDepth[answer.depth].append(element);
    groupsByDepth[answer.depth + 1] = element;
  }
  const details = form.answers.filter(isFormDetail).map((answer) => createAnswer(answer, attachments));
  if (details.length > 0) {
    root.append(createElement('details.metadata', createElement('summary', translate('form.metadata')), ...details));
  }
  return root;
}

function createBody(note) {
  const base64 = getBody(note);
  const text = decodeText(base64);
  if (isOnwardUpdate(note)) {
    return createElement('div.stack', createNotice(note.onward === 'attachments' ? 'neutral' : 'danger', translate(`onward.update.${note.onward}`)),
      extractReason(text ?? '') && createUserText('p.note-body', extractReason(text)));
  }
  if (text !== null) {
    return text && createUserText('p.note-body', text);
  }
  const encodedName = /name=[\w.*%+-]+/.exec(note.content_type)?.[0] ?? '';
  const name = new URLSearchParams(encodedName).get('name') ?? note.message_id;
  const size = formatBytes(decodeBase64(base64).length);
  return createButton('button', translate('attachment.save', { name, size }), () => saveBase64(name, base64));
}

/** Creates a note's text, or the questions and answers of its `form`, with its attachments. */
export function createContent(note) {
  if (note.origin && note.direction !== 'in' && note.answersShownNote) {
    return [createNotice('neutral.onward-copy', translate('onward.copy'))];
  }
  const attachments = (note.attachments ?? [])
    .map((attachment) => (note.state === 'cancelled' ? { ...attachment, state: note.state } : attachment));
  const placedNames = new Set(note.form?.answers.map((answer) => answer.attachment));
  return [
    note.form ? createAnswers(note.form, attachments, note.kind === 'message') : createBody(note),
    ...attachments.filter(({ name }) => !placedNames.has(name)).map((attachment) => createAttachment(attachment)),
    note.direction === 'in' && note.attachments_pending && !attachments.some(({ state }) => state === 'pending')
      && createNotice('neutral', translate('attachment.unlisted')),
  ];
}
