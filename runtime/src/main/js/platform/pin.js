// The PIN's state. The device enforces it, and locks by itself unless it is told of activity.
import { callApi } from './api.js';
import { loadValue, saveValue } from './storage.js';

const ACTIVITY_INTERVAL_MS = 10000;
const ACTIVITY_EVENTS = ['input', 'keydown', 'mousedown', 'touchstart', 'wheel', 'timeupdate'];

let pinState = null;
let activityTimeMs = 0;

/** Makes a call that answers with the PIN's state. Only the token that the PIN locks is kept. */
export async function callPinApi(path, options) {
  const sentToken = loadValue('token', '');
  pinState = await callApi(path, options);
  if (loadValue('token', '') === sentToken) {
    saveValue('token', pinState.app_token);
  }
  return pinState;
}

/** Returns whether the device has locked by now, for when it cannot be asked. */
export const isIdleTimeoutOver = () =>
  Boolean(pinState?.set) && Date.now() - activityTimeMs > 1000 * pinState.idle_timeout_s;

export function reportActivity() {
  let reportTimeMs = 0;
  activityTimeMs = Date.now();
  ACTIVITY_EVENTS.forEach((type) => document.addEventListener(type, () => {
    activityTimeMs = Date.now();
    if (pinState?.set && Math.abs(activityTimeMs - reportTimeMs) >= ACTIVITY_INTERVAL_MS) {
      reportTimeMs = activityTimeMs;
      callApi('activity', { method: 'POST' }).catch(() => {}); // The status poll reports any failure.
    }
  }, { capture: true, passive: true }));
}
