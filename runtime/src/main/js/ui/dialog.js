import { translate } from '../text/translate.js';
import { createButton, createGroup, createNotice } from './controls.js';
import { createElement, setAttributes } from './dom.js';

const CONFIRMED = 'confirmed';
const UNLOCK_POLL_MS = 500;

const isAccessDenied = () => document.body.classList.contains('no-access');

export function closeDialog(result = '') {
  Array.from(document.querySelectorAll('dialog[open]')).pop()?.close(result);
}

/** Adds `text`, unless it is empty, to the top of each open dialog, which covers the page's banners. */
export function showDialogWarning(text) {
  for (const dialog of text ? document.querySelectorAll('dialog[open]') : []) {
    dialog.prepend(setAttributes(createNotice('danger.note-warning', text), { role: 'alert' }));
    dialog.scrollTop = 0;
  }
}

/** Shows a modal dialog, and resolves with the argument of closeDialog. */
export function showDialog(selector, label, ...children) {
  const dialog = setAttributes(createElement(selector, ...children), { 'aria-label': label });
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener('close', () => {
    dialog.remove();
    resolve(dialog.returnValue);
  }));
}

/**
 * Shows `content` again if the lock or a navigation has closed its dialog, and after each later lock, while `isCurrent`
 * returns true. A locked app shows it once it is unlocked.
 */
export function reopenDialog(label, content, isCurrent = () => true) {
  const scheduleReopen = () => setTimeout(() => isCurrent() && reopenDialog(label, content, isCurrent), UNLOCK_POLL_MS);
  if (isAccessDenied()) {
    scheduleReopen();
    return;
  }
  if (!content.isConnected) {
    showDialog('dialog', label, content);
  }
  content.closest('dialog').addEventListener('close', () => isAccessDenied() && scheduleReopen());
}

/** Resolves with whether the user chose `actionLabel`. The other button has the focus. */
export async function askConfirmation(question, explanation, actionLabel, buttonClass = 'destructive', {
  cancelLabel = translate('action.cancel'), fields = [],
} = {}) {
  const result = await showDialog('dialog.stack', question,
    createElement('h2', question),
    createElement('p', explanation),
    ...fields,
    createGroup(
      setAttributes(createButton('button#dialog-cancel', cancelLabel, () => closeDialog()), { autofocus: '' }),
      createButton(`button#dialog-confirm.${buttonClass}`, actionLabel, () => closeDialog(CONFIRMED))));
  return result === CONFIRMED;
}
