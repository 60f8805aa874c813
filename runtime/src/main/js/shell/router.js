// Maps the fragment #TAB or #TAB/PARAMETER to screens. A note opens in a second pane: beside its
// list on a laptop, and over it on a phone.
import { createAlertsScreen } from '../alert/alerts-screen.js';
import { createComposeScreen } from '../compose/compose-screen.js';
import { createDeviceScreen } from '../device/device-screen.js';
import { createFleetScreen } from '../fleet/fleet-screen.js';
import { createInboxScreen } from '../inbox/inbox-screen.js';
import { createLibraryScreen } from '../library/library-screen.js';
import { createConversationScreen } from '../note/conversation-screen.js';
import { createOutboxScreen } from '../outbox/outbox-screen.js';
import { createTripScreen } from '../trip/trip-screen.js';
import { closeDialog } from '../ui/dialog.js';
import { setAttributes } from '../ui/dom.js';
import { Pane } from './pane.js';

const TABS = new Map([
  ['inbox', { createScreen: createInboxScreen, hasNotes: true }],
  ['compose', { createScreen: createComposeScreen }],
  ['outbox', { createScreen: createOutboxScreen, hasNotes: true }],
  ['trip', { createScreen: createTripScreen }],
  ['alerts', { createScreen: createAlertsScreen, parentTab: 'library' }],
  ['library', { createScreen: createLibraryScreen }],
  ['fleet', { createScreen: createFleetScreen }],
  ['device', { createScreen: createDeviceScreen }],
]);

const mainPane = new Pane('main-pane');
const notePane = new Pane('note-pane');

export function getRoute() {
  const [tabName, parameter = ''] = location.hash.slice(1).split('/');
  return TABS.has(tabName) && /^[\w-]*$/.test(parameter) ? { tabName, parameter } : { tabName: 'inbox', parameter: '' };
}

/** Shows the screens that the fragment names, and has them read the device. */
export function showRoute(status) {
  const { tabName, parameter } = getRoute();
  const { createScreen, hasNotes, parentTab = tabName } = TABS.get(tabName);
  const path = `${tabName}/${parameter}`;
  const noteOpen = hasNotes && parameter !== '';
  document.body.className = [hasNotes && 'two-panes', noteOpen && 'note-open'].filter(Boolean).join(' ');
  for (const link of document.querySelectorAll('nav a')) {
    setAttributes(link, { 'aria-current': link.id === `tab-${parentTab}` && 'page' });
  }
  mainPane.showScreen(hasNotes ? tabName : path, () => createScreen(parameter));
  notePane.showScreen(noteOpen ? path : '', () => createConversationScreen(tabName, parameter));
  mainPane.refreshScreen(status);
  notePane.refreshScreen(status);
}

/** Removes all notes from the page, and shows a screen that asks for the token or the PIN, or states a revocation. */
export function showAccessScreen(key, createScreen) {
  closeDialog();
  document.body.className = 'no-access';
  notePane.showScreen('');
  mainPane.showScreen(key, createScreen);
  mainPane.refreshScreen(null);
}
