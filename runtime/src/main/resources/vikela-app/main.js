import { UNAUTHORIZED, callApi } from './api.js';
import { refreshCompose } from './compose.js';
import { refreshDamage } from './damage.js';
import { refreshDevice } from './device.js';
import { getElement, showText } from './dom.js';
import { refreshInbox } from './inbox.js';
import { refreshLibrary } from './library.js';
import { refreshOutbox, refreshOverdue } from './outbox.js';
import { listUnreadIndexes, refreshUnread } from './read-state.js';
import { saveValue } from './storage.js';
import { refreshTrips } from './trip.js';
import { refreshWaiting } from './waiting.js';

const REFRESH_INTERVAL_MS = 2000;
const VIEWS = new Map([
  ['inbox', refreshInbox],
  ['compose', refreshCompose],
  ['outbox', refreshOutbox],
  ['trip', refreshTrips],
  ['library', refreshLibrary],
  ['device', refreshDevice],
]);

let signedIn = true;
let refreshing = false;
let refreshRequested = false;

const getViewName = () => (VIEWS.has(location.hash.slice(1)) ? location.hash.slice(1) : 'inbox');

function showView() {
  getElement('view-sign-in').hidden = signedIn;
  for (const name of VIEWS.keys()) {
    const selected = signedIn && name === getViewName();
    getElement(`view-${name}`).hidden = !selected;
    getElement(`tab-${name}`).setAttribute('aria-current', selected ? 'page' : 'false');
  }
}

function renderHeader(status) {
  document.title = `${status.name} · Vikela`;
  showText('device-name', status.name);
  showText('device-village', status.village);
  showText('nearby-count', `${status.neighbors.length} nearby`);
  const unreadCount = listUnreadIndexes().length;
  showText('unread-count', unreadCount > 0 && String(unreadCount));
  showText('clone-banner', status.clone_detected &&
    "A copy of this phone's data is running on another phone. Ask your coordinator to replace one.");
  showText('connection-error', status.revoked && 'This phone has been removed from the programme.');
}

async function refreshPage() {
  try {
    const status = await callApi('status');
    const viewName = getViewName();
    signedIn = true;
    await refreshUnread(status);
    await refreshWaiting(status);
    await refreshOverdue(viewName !== 'outbox');
    await refreshDamage(status, viewName === 'device');
    await VIEWS.get(viewName)(status);
    renderHeader(status);
  } catch (error) {
    signedIn = error.status !== UNAUTHORIZED;
    showText('connection-error', signedIn && error.message);
  }
  showView();
}

/** Runs one refresh at a time, so that an old answer never replaces a newer one. */
async function requestRefresh() {
  refreshRequested = true;
  while (refreshRequested && !refreshing && !document.hidden) {
    refreshRequested = false;
    refreshing = true;
    await refreshPage();
    refreshing = false;
  }
}

/** Shows the view that the fragment names. A token in it is saved and leaves the address bar. */
function handleNavigation() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    saveValue('token', token);
    history.replaceState(null, '', '#inbox');
  }
  showView();
  scrollTo(0, 0);
  requestRefresh();
}

getElement('sign-in-form').addEventListener('submit', (event) => {
  event.preventDefault();
  saveValue('token', getElement('token').value.trim());
  event.target.reset();
  requestRefresh();
});
addEventListener('hashchange', handleNavigation);
addEventListener('refresh', requestRefresh);
document.addEventListener('visibilitychange', requestRefresh);
setInterval(requestRefresh, REFRESH_INTERVAL_MS);
handleNavigation();
