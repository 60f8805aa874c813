import { callPinApi } from '../platform/pin.js';
import { formatDuration } from '../text/format.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createElement, setAttributes } from '../ui/dom.js';

const FORBIDDEN = 403;
const TOO_MANY_REQUESTS = 429;
const PIN_PATTERN = /^\d{4,12}$/;

export const createPinInput = (id) =>
  setAttributes(createElement('input.pin'), { id, type: 'password', inputmode: 'numeric', autocomplete: 'off' });

/** Returns the digits in `input`, or throws an Error that tells the user what a PIN is. */
export function readPin(input) {
  const pin = input.value.replace(/[\s-]/g, '');
  if (!PIN_PATTERN.test(pin)) {
    throw new Error(translate('pin.invalid'));
  }
  return pin;
}

/** Makes a call that checks a PIN, and words its refusal. Resolves with the PIN's state. */
export async function submitPin(method, path, body) {
  try {
    const state = await callPinApi(path, { method, body });
    requestRefresh();
    return state;
  } catch (error) {
    if (error.status === TOO_MANY_REQUESTS) {
      const duration = formatDuration(Number(error.request.getResponseHeader('Retry-After')));
      throw new Error(translate('pin.throttled', { duration }));
    }
    throw error.status === FORBIDDEN ? new Error(translate('pin.wrong')) : error;
  }
}
