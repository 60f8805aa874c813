// What every screen shows: the header, the unread count and the warnings.
import { describeTitleNotice } from '../alert/alert-text.js';
import { describeDamageWarning } from '../device/damage.js';
import { isPinResetUnseen } from '../device/pin-reset.js';
import { listOverturnedIndexes } from '../inbox/decisions.js';
import { clearInboxFilters, isInboxFiltered } from '../inbox/filters.js';
import { searchInbox, URGENT_UNREAD } from '../inbox/search.js';
import { getFragment } from '../note/note-data.js';
import { isOldLoss, listOverdueNotes } from '../outbox/delivery.js';
import { callApi } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { formatPerson, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { getElement, setAttributes, showText } from '../ui/dom.js';
import { getRoute } from './router.js';

const MAX_NAMED_SENDERS = 3;

const showBanner = (id, text) => showText(getElement(id), text);

/** Returns whether the list of `tabName` is what the user is looking at. */
const isListShown = (tabName) => getRoute().tabName === tabName && getRoute().parameter === '';

export function renderHeader(status) {
  document.title = joinParts(status.name, translate('app.name'));
  showBanner('device-name', status.name);
  showBanner('device-village', status.village);
  showBanner('nearby-count', translate('header.nearby', { count: status.neighbors.length }));
  const fleetTab = getElement('tab-fleet');
  fleetTab.hidden = status.headquarters !== status.device_id;
  fleetTab.parentElement.className = fleetTab.hidden ? '' : 'dense';
  showBanner('revoked-banner', status.revoked && translate('banner.revoked'));
  showBanner('clone-banner', status.clone_detected && translate('banner.clone'));
  showBanner('pin-banner', isPinResetUnseen(isListShown('device')) && translate('banner.pinRemoved'));
  showBanner('battery-banner', status.battery.state === 'empty' && translate('banner.battery'));
  showBanner('damage-banner', !isListShown('device') && describeDamageWarning(status));
}

/** Resolves with whether the newest unread urgent note is the open one, which is about to be marked as read. */
async function isUrgentNoteOpen() {
  return getRoute().tabName === 'inbox'
    && (await searchInbox(URGENT_UNREAD, 1)).entries.every((entry) => getFragment(entry) === location.hash);
}

async function refreshUnread() {
  const { unread_count: unreadCount, unread_urgent_count: urgentCount } = await searchInbox({}, 0);
  const count = urgentCount || unreadCount;
  const label = translate(urgentCount > 0 ? 'banner.urgent' : 'inbox.unreadCount', { count });
  setAttributes(getElement('unread-count'), { 'class': urgentCount > 0 && 'urgent', 'aria-label': label });
  showBanner('unread-count', count > 0 && String(count));
  getElement('urgent-banner').onclick = clearInboxFilters;
  const shown = (isListShown('inbox') && !isInboxFiltered()) || (urgentCount === 1 && await isUrgentNoteOpen());
  showBanner('urgent-banner', urgentCount > 0 && !shown && label);
}

async function refreshOverdue() {
  const count = (await listOverdueNotes()).filter((note) => !isOldLoss(note)).length;
  showBanner('overdue-banner', count > 0 && !isListShown('outbox') && translate('banner.overdue', { count }));
}

async function refreshAlerts() {
  const { alerts } = await callApi('alerts?unopened=true');
  const text = alerts.length === 1 && alerts[0].sha256
    ? describeTitleNotice(alerts[0])
    : translate('banner.alerts', { count: alerts.length });
  showBanner('alert-banner', alerts.length > 0 && text);
}

async function refreshWaiting(status) {
  const senders = (await callApi('inbox/waiting')).senders.filter((sender) => sender.urgent_count > 0);
  const roster = senders.length > 0 && await loadRoster(status);
  const items = senders.slice(0, MAX_NAMED_SENDERS).map((sender) => translate('banner.waitingSender', {
    count: sender.urgent_count,
    name: formatPerson(sender.sender_name, roster.byId.get(sender.sender)?.village),
  }));
  const others = senders.length > items.length && translate('list.others', { count: senders.length - items.length });
  showBanner('waiting-banner', items.length > 0 && translate('banner.waiting', { senders: joinParts(...items, others) }));
}

async function refreshOverturned() {
  const indexes = await listOverturnedIndexes();
  setAttributes(getElement('overturned-banner'), { href: indexes.length > 0 ? `#inbox/${indexes[0]}` : '#inbox' });
  showBanner('overturned-banner', indexes.length > 0 && translate('banner.overturned', { count: indexes.length }));
}

export const refreshBanners = (status) =>
  Promise.all([refreshUnread(), refreshOverturned(), refreshOverdue(), refreshAlerts(), refreshWaiting(status)]);

export function clearBanners() {
  Array.from(getElement('warnings').children).forEach((banner) => showText(banner, ''));
}
