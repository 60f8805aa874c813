import { createElement, createHint, createProgress, createRow, renderList } from './dom.js';
import { formatBytes, formatCount, formatDuration, formatPercent } from './format.js';

const MAX_SHOWN_PEERS = 5;

function createCard({ title, value, fraction, rows = [], hint }) {
  return createElement('li.card',
    createRow(createElement('h3', title), value),
    fraction !== undefined && createProgress(fraction),
    ...rows.map(([name, detail]) => createRow(name, createHint(detail))),
    hint && createHint(hint));
}

function describeContact(contact) {
  const time = formatDuration(contact.expected_in_s);
  return [contact.name, `in about ${time} · ${formatPercent(contact.probability)}`];
}

function describeBattery(battery) {
  const title = 'Battery for the radio';
  if (!battery.limited) {
    return { title, value: 'No limit', hint: 'This device listens all the time.' };
  }
  const charge = battery.remaining_j / battery.budget_j;
  const nextCharge = `the next charge, in ${formatDuration(battery.until_charge_s)}`;
  return {
    title,
    value: formatPercent(charge),
    fraction: Number(charge.toFixed(2)),
    hint: charge > 0 ? `Planned to last until ${nextCharge}.` : `The radio is off until ${nextCharge}.`,
  };
}

export function refreshDevice({ battery, storage, queues, neighbors, predicted_contacts: contacts }) {
  renderList('device-cards', [
    describeBattery(battery),
    {
      title: 'Library storage',
      value: `${formatBytes(storage.cache_used_bytes)} of ${formatBytes(storage.cache_bytes)}`,
      fraction: storage.cache_used_bytes / Math.max(1, storage.cache_bytes),
      hint: `${formatBytes(storage.free_bytes)} is free on this phone.`,
    },
    {
      title: 'Nearby now',
      rows: neighbors.slice(0, MAX_SHOWN_PEERS).map((neighbor) => [neighbor.name, neighbor.village]),
      hint: `${formatCount(neighbors.length, 'phone')} heard in the last five minutes.`,
    },
    {
      title: 'Likely next contacts',
      rows: contacts.slice(0, MAX_SHOWN_PEERS).map(describeContact),
      hint: contacts.length === 0 && 'The phone learns these over a few days.',
    },
    {
      title: 'Carrying for others',
      value: formatCount(queues.relayed_count, 'note'),
      hint: 'They are encrypted, and only their recipients can read them.',
    },
  ], createCard);
}
