import { callApi, encodeQuery } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { loadValue, saveValue } from '../platform/storage.js';
import { formatDuration } from '../text/format.js';
import { compareNames, createSearch } from '../text/search.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createField, createHint, createNotice, createRow, createSearchInput } from '../ui/controls.js';
import { createElement, renderList } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import { showConfirmation } from '../ui/toast.js';

const PAGE_SIZE = 8;
const HOUR_S = 3600;
const LEAD_HOURS = [0, 1, 3, 6, 12, 24];
const DEFAULT_LEAD_HOURS = 1;

function createLeadOption(count) {
  const option = createElement('option', translate(count === 0 ? 'trip.now' : 'trip.inHours', { count }));
  return Object.assign(option, { value: count * HOUR_S, selected: count === DEFAULT_LEAD_HOURS });
}

async function declareTrip(village, leadSeconds) {
  saveValue('trip-villages', [...new Set([village, ...loadValue('trip-villages', [])])].slice(0, PAGE_SIZE));
  await callApi('trips', { method: 'PUT', body: { village, departure_in_s: leadSeconds } });
  showConfirmation(translate('trip.going', { village }));
}

function describeTrip({ village, departure_in_s: leadSeconds, relay }) {
  return {
    village,
    advice: relay && translate('advice.passRelay', { name: relay.name }),
    departure: translate(leadSeconds > 0 ? 'trip.leavingIn' : 'trip.onTheWay', { duration: formatDuration(leadSeconds) }),
  };
}

function createTrip({ village, departure, advice }) {
  const cancelTrip = () => callApi(`trips?${encodeQuery({ village })}`, { method: 'DELETE' });
  return createElement('li.item.stack', createRow(
    [createElement('h3', translate('trip.going', { village })), createHint(departure)],
    createActionButton('button', translate('action.cancel'), cancelTrip)), createNotice('neutral', advice));
}

export function createTripScreen() {
  const tripList = createElement('ul#trip-list.list');
  const leadSelect = createElement('select#trip-lead', ...LEAD_HOURS.map(createLeadOption));
  const searchInput = createSearchInput('trip-search', translate('trip.search'), renderVillages);
  const villageList = new PagedList({
    id: 'trip-villages',
    pageSize: PAGE_SIZE,
    createItem: (village) => createElement('li',
      createActionButton('button.option', village, () => declareTrip(village, Number(leadSelect.value)))),
    onGrow: renderVillages,
  });
  // The villages of earlier trips come first, so that a usual trip takes one tap.
  const recentVillages = loadValue('trip-villages', []);
  let searchVillages = createSearch([]);

  function renderVillages() {
    villageList.renderItems(searchVillages(searchInput.value), translate('trip.noMatch'));
  }

  async function refresh(status) {
    const others = new Set((await loadRoster(status)).devices.map((device) => device.village));
    others.delete(status.village);
    const villages = new Set([...recentVillages.filter((village) => others.has(village)), ...[...others].sort(compareNames)]);
    searchVillages = createSearch([...villages], String);
    renderVillages();
    renderList(tripList, (await callApi('trips')).trips.map(describeTrip), createTrip);
  }

  const element = createElement('section.stack',
    createElement('h2', translate('trip.heading')), createHint(translate('trip.explanation')), tripList,
    createField(translate('trip.leaving'), leadSelect), searchInput, villageList.element);
  return { element, refresh };
}
