import { callApi } from './api.js';
import { createBadge, createElement, createHint, createRow, getElement, renderList, showText } from './dom.js';
import { formatTime } from './format.js';
import { loadValue, saveValue } from './storage.js';

const MAX_SHOWN_ENTRIES = 100;
const SHORT_ID_LENGTH = 8;
const KIND_LABELS = {
  inbox_entry: 'Inbox note',
  held_back_note: 'Arriving note',
  outbox_note: 'Your note',
  relayed_note: 'Note carried for someone else',
  file: 'Video or form',
  catalog: 'Library list from',
  roster: 'Address list, entry',
  store: 'Other data on this phone',
};

function createCard(entry) {
  const id = entry.kind === 'catalog' ? entry.id : entry.id.slice(0, SHORT_ID_LENGTH);
  return createElement('li.card', createRow(
    [createElement('h3', `${KIND_LABELS[entry.kind]} ${id}`), createHint(formatTime(entry.detected_at))],
    entry.recoverable ? createBadge('warning', 'Recoverable') : createBadge('danger', 'Lost')));
}

/** Lists the damage if `listVisible`, and otherwise warns of losses that the user has not seen. */
export async function refreshDamage({ damage, incarnation }, listVisible) {
  const seenKey = `seenLossCount-${incarnation}`;
  getElement('damage').hidden = damage.entry_count === 0;
  if (listVisible && damage.entry_count > 0) {
    const { entries } = await callApi(`damage?after=${Math.max(0, damage.entry_count - MAX_SHOWN_ENTRIES)}`);
    renderList('damage-list', entries.reverse(), createCard);
    saveValue(seenKey, damage.lost_item_count);
  }
  showText('damage-banner', damage.lost_item_count > loadValue(seenKey, 0)
    && 'This phone’s storage was damaged or reset. See what was lost.');
}
