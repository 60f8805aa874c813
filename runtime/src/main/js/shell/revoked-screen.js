import { createLanguagePicker } from '../device/language-picker.js';
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createAlert, createHint } from '../ui/controls.js';
import { createElement, showText } from '../ui/dom.js';

const UNCONFIRMED_STATES = ['saved', 'expired_unconfirmed', 'undeliverable'];

/** Shown in place of every other screen once the phone knows that it is revoked. */
export function createRevokedScreen() {
  const failedCount = createAlert('revoked-failed-count');
  const element = createElement('section#revoked-screen.card.stack',
    createElement('h2', translate('banner.revoked')), createHint(translate('revoked.explanation')), failedCount,
    createLanguagePicker());
  let count = null;

  async function refresh() {
    // A revoked phone opens no session, so the count does not change.
    count ??= (await Promise.all(UNCONFIRMED_STATES.map((state) => callApi(`messages?state=${state}`))))
      .reduce((notes, { messages }) => notes.concat(messages), []).filter((note) => !note.resent_as && !note.corrected_by).length;
    showText(failedCount, count > 0 && translate('revoked.failedCount', { count }));
  }

  return { element, refresh };
}
