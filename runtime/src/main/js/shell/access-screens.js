import { callPinApi } from '../platform/pin.js';
import { saveValue } from '../platform/storage.js';
import { createLanguagePicker } from '../device/language-picker.js';
import { createPinInput, readPin, submitPin } from '../device/pin-form.js';
import { recordPinReset } from '../device/pin-reset.js';
import { callApi, UNAUTHORIZED } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createAlert, createField, createHint } from '../ui/controls.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { createForm } from '../ui/form.js';
import { setAttended } from '../ui/visibility.js';

/** Runs the user's `request` for access. A poll may show the screens before its response arrives. */
async function requestAccess(request) {
  setAttended(true);
  try {
    await request();
  } catch (error) {
    setAttended(false);
    throw error;
  }
}

export function createSignInScreen() {
  const input = setAttributes(createElement('input#token'), { type: 'password', autocomplete: 'off', autofocus: '' });
  const form = createForm('sign-in-form',
    [createHint(translate('signIn.explanation')), createField(translate('signIn.token'), input)],
    [createElement('button.primary.wide', translate('signIn.action'))],
    async () => {
      saveValue('token', input.value.trim());
      await requestAccess(() => callPinApi('pin')).catch((error) => {
        throw error.status === UNAUTHORIZED ? new Error(translate('signIn.wrong')) : error;
      });
      requestRefresh();
    });
  const heading = createElement('h2', translate('signIn.action'));
  return { element: createElement('section.card.stack', heading, form, createLanguagePicker()) };
}

export function createUnlockScreen() {
  const input = setAttributes(createPinInput('pin'), { autofocus: '' });
  const form = createForm('unlock-form',
    [createField(translate('pin.label'), input)],
    [createElement('button#unlock.primary.wide', translate('unlock.action'))],
    () => requestAccess(async () => {
      if (!(await submitPin('POST', 'unlock', { pin: readPin(input) })).set) {
        recordPinReset();
      }
    }));
  const advice = createElement('p');
  const alertCount = createAlert('locked-alert-count');
  const unseenAlert = createAlert('locked-unseen-count');
  const element = createElement('section.card.stack', unseenAlert, alertCount,
    createElement('h2', translate('unlock.heading')), createHint(translate('unlock.explanation')), form,
    createElement('details#forgotten-pin', createElement('summary', translate('unlock.forgotten')), advice),
    createLanguagePicker());

  async function refresh() {
    showText(advice, translate('unlock.reset', { challenge: (await callPinApi('pin')).reset_challenge }));
    const { unopened_count: count, unseen_count: unseenCount } = await callApi('rings');
    showText(alertCount, count > 0 && translate('banner.alerts', { count }));
    showText(unseenAlert, unseenCount > 0 && translate('banner.unseen', { count: unseenCount }));
  }

  return { element, refresh };
}
