// Polls the device's status. No screen's call delays the poll, so a hung device is noticed at once.
import { ringAlerts } from '../alert/ring.js';
import { expireCachedNotes } from '../note/note-data.js';
import { callApi, isUnanswered, LOCKED, UNAUTHORIZED } from '../platform/api.js';
import { coalesceCalls } from '../platform/coalesce.js';
import { callPinApi, isIdleTimeoutOver } from '../platform/pin.js';
import { saveValue } from '../platform/storage.js';
import { translate } from '../text/translate.js';
import { closeDialog } from '../ui/dialog.js';
import { getElement, showText } from '../ui/dom.js';
import { hideUnanswered } from '../ui/toast.js';
import { setAttended } from '../ui/visibility.js';
import { createSignInScreen, createUnlockScreen } from './access-screens.js';
import { clearBanners, refreshBanners, renderHeader } from './banners.js';
import { createRevokedScreen } from './revoked-screen.js';
import { showAccessScreen, showRoute } from './router.js';

const POLL_INTERVAL_MS = 2000;
const SLOW_ANSWER_MS = 2500;
const POLL_TIMEOUT_MS = 10000;

let status = null;
let accessScreenKey = '';

// A failed call leaves its banner as it is until the next poll, which reports the cause.
const requestBanners = coalesceCalls(() => status && refreshBanners(status).catch(() => {}));

// Android rings with a notification, so its hidden page need not spend energy on this. The status poll reports any failure.
const requestRing = coalesceCalls(() => !(document.hidden && window.VikelaAndroid) && ringAlerts().catch(() => {}));

const showConnectionError = (text) => showText(getElement('connection-error'), text);

function showConnected() {
  if (!getElement('connection-error').hidden) {
    hideUnanswered();
  }
  showConnectionError('');
}

function denyAccess(key, createScreen) {
  if (key !== accessScreenKey) {
    setAttended(false);
  }
  accessScreenKey = key;
  status = null;
  clearBanners();
  showAccessScreen(key, createScreen);
}

function handleFailure(error) {
  if (error.status === UNAUTHORIZED) {
    denyAccess('sign-in', createSignInScreen);
  } else if (error.status === LOCKED || isIdleTimeoutOver()) {
    denyAccess('unlock', createUnlockScreen);
  }
  if (error.status === UNAUTHORIZED || error.status === LOCKED) {
    showConnected();
  } else {
    showConnectionError(isUnanswered(error) ? translate('banner.unanswered') : error.message);
  }
}

const requestPoll = coalesceCalls(async () => {
  if (document.hidden) {
    return;
  }
  const slowTimer = setTimeout(() => showConnectionError(translate('banner.unanswered')), SLOW_ANSWER_MS);
  try {
    await callPinApi('pin', { timeoutMs: POLL_TIMEOUT_MS }); // Another client may have set or changed the PIN.
    const previousEpoch = status?.epoch;
    status = await callApi('status', { timeoutMs: POLL_TIMEOUT_MS });
    if (status.notes_locked) {
      showConnected();
      denyAccess('revoked', createRevokedScreen);
      return;
    }
    accessScreenKey = '';
    if (status.epoch !== previousEpoch) {
      hideUnanswered(); // The device may have restarted between two polls.
    }
    showConnected();
    expireCachedNotes(status);
    renderHeader(status);
    requestBanners();
    showRoute(status);
  } catch (error) {
    handleFailure(error);
  } finally {
    clearTimeout(slowTimer);
  }
});

/** Shows the screen that the fragment names. A token in it is saved and leaves the address bar. */
function handleNavigation() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    saveValue('token', token);
    history.replaceState(null, '', '#inbox');
  }
  closeDialog();
  if (status && !document.hidden) {
    setAttended(true);
    showRoute(status);
  }
  requestPoll();
}

export function startPolling() {
  window.addEventListener('hashchange', handleNavigation);
  window.addEventListener('refresh', requestPoll);
  document.addEventListener('visibilitychange', requestPoll);
  setInterval(requestPoll, POLL_INTERVAL_MS);
  setInterval(requestRing, POLL_INTERVAL_MS);
  handleNavigation();
}
