import { callApi } from './api.js';
import { createButton, createElement, createHint, createRow, getElement, renderList, showText } from './dom.js';
import { formatDuration, matchesQuery } from './format.js';
import { loadValue, saveValue } from './storage.js';

const MAX_VILLAGE_COUNT = 8;

let rosterVersion = 0;
let villages = [];

async function changeTrips(path, options) {
  try {
    renderTrips((await callApi(path, options)).trips);
    showText('trip-error', '');
  } catch (error) {
    showText('trip-error', error.message);
  }
}

function declareTrip(village) {
  const recent = new Set([village, ...loadValue('trip-villages', [])]);
  saveValue('trip-villages', [...recent].slice(0, MAX_VILLAGE_COUNT));
  const body = { village, departure_in_s: Number(getElement('trip-lead').value) };
  return changeTrips('trips', { method: 'PUT', body });
}

function createTrip({ village, departure }) {
  const cancelTrip = () => changeTrips(`trips?${new URLSearchParams({ village })}`, { method: 'DELETE' });
  return createElement('li.card', createRow(
    [createElement('h3', `Going to ${village}`), createHint(departure)],
    createButton('Cancel', cancelTrip, 'button.plain')));
}

function renderTrips(trips) {
  renderList('trip-list', trips.map((trip) => ({
    village: trip.village,
    departure: trip.departure_in_s > 0 ? `Leaving in ${formatDuration(trip.departure_in_s)}` : 'On the way',
  })), createTrip);
}

/** Lists the villages of earlier trips first, so that a usual trip takes one tap. */
function renderVillages() {
  const recent = loadValue('trip-villages', []).filter((village) => villages.includes(village));
  const matches = [...new Set([...recent, ...villages])]
    .filter((village) => matchesQuery(village, getElement('trip-search').value));
  renderList('trip-villages', matches.slice(0, MAX_VILLAGE_COUNT),
    (village) => createElement('li', createButton(village, () => declareTrip(village))));
}

export async function refreshTrips(status) {
  if (rosterVersion !== status.roster_version) {
    const roster = await callApi('roster');
    rosterVersion = roster.version;
    villages = [...new Set(roster.devices.map((device) => device.village))]
      .filter((village) => village !== status.village).sort();
    renderVillages();
  }
  renderTrips((await callApi('trips')).trips);
}

getElement('trip-search').addEventListener('input', renderVillages);
