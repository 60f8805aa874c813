// The screen of headquarters. #fleet shows the state of villages and devices, #fleet/ID who has one assignment,
// and #fleet/referrals the monthly figure.
import { callIfPresent, encodeQuery } from '../platform/api.js';
import { saveContent } from '../platform/download.js';
import { createSearch } from '../text/search.js';
import { translate } from '../text/translate.js';
import { createButton, createGroup, createLink, createNotice, createRow, createSearchInput } from '../ui/controls.js';
import { createElement, renderList, setAttributes, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import {
  createFleetRow, describeCoverage, describeDevice, describeFleet, describeHolder, describeVillage, DEVICE_STATES, getState, rankHolder,
} from './fleet-rows.js';
import { createReferralsScreen } from './referrals-screen.js';

const PAGE_SIZE = 50;

// The cost of a call grows with the fleet, so 3,000 devices are read every 30 s.
const REFRESH_MS_PER_DEVICE = 10;

/** Orders `items` by the position of their rank in `ranks`. Array.sort is not stable in Chrome 58. */
const orderByRank = (items, ranks, getRank) => [].concat(...ranks.map((rank) => items.filter((item) => getRank(item) === rank)));

/** Returns the search function and the row description of each view. */
function indexFleet(fleet, assignment) {
  const devices = assignment
    ? orderByRank(fleet.devices.filter((device) => device.received !== undefined), [0, 1, 2], rankHolder)
    : orderByRank(fleet.devices, DEVICE_STATES, getState);
  const getText = (device) => [device.name, device.device_id, device.village, device.version, translate(`fleet.state.${getState(device)}`)].join(' ');
  return {
    villages: [
      createSearch((assignment ?? fleet).villages, (village) => village.village),
      assignment ? (village) => describeCoverage(village.village, village) : describeVillage,
    ],
    devices: [createSearch(devices, getText), assignment ? describeHolder : describeDevice],
    assignments: [createSearch(fleet.assignments, (item) => item.label), (item) => describeCoverage(item.label, item)],
  };
}

function createStateScreen(assignmentId) {
  const query = encodeQuery({ assignment: assignmentId });
  let fleet = null;
  let views = null;
  let viewName = 'villages';
  let villageName = '';
  let lastReadMs = 0;

  const list = new PagedList({ id: 'fleet-list', pageSize: PAGE_SIZE, createItem, onGrow: renderRows });
  const searchInput = createSearchInput('fleet-search', translate('fleet.search'), () => {
    list.resetLimit();
    renderRows();
  });
  const buttons = new Map(['villages', 'devices', !assignmentId && 'assignments'].filter(Boolean).map((name) => [
    name, createButton(`button#fleet-${name}.toggle`, translate(`fleet.view.${name}`), () => showView(name, '')),
  ]));
  const villageButton = createButton('button#fleet-village.plain', '', () => showView(viewName, ''));
  const exportButton = createButton('button#fleet-export', translate('fleet.export'),
    () => saveContent('vikela-fleet.csv', [fleet.csv_path, query].filter(Boolean).join('&')));
  const summary = createElement(assignmentId ? 'ul#fleet-summary.list' : 'ul#fleet-summary');
  const placeholder = createElement('p#fleet-placeholder.placeholder');
  const referralsLink = !assignmentId && createLink('a#fleet-referrals.button', '#fleet/referrals', translate('referrals.heading'));
  const content = createElement('div.stack', summary, createGroup(...buttons.values(), referralsLink), searchInput, villageButton, list.element);

  function createItem(row) {
    return createFleetRow(row, {
      villages: () => showView('devices', row.title),
      assignments: () => location.assign(`#fleet/${row.id}`),
    }[viewName]);
  }

  function showView(name, village) {
    viewName = name;
    villageName = village;
    searchInput.value = '';
    list.resetLimit();
    renderRows();
    content.closest('.pane').scrollTop = 0;
  }

  function renderRows() {
    const [search, describeItem] = views[viewName];
    const items = search(searchInput.value).filter((item) => !villageName || item.village === villageName);
    buttons.forEach((button, name) => setAttributes(button, { 'aria-pressed': String(name === viewName) }));
    showText(villageButton, villageName && translate('fleet.onlyVillage', { village: villageName }));
    list.renderItems(items.slice(0, list.limit).map(describeItem), translate('fleet.empty'), items.length);
  }

  function showPlaceholder(text) {
    showText(placeholder, text);
    content.hidden = Boolean(text);
    exportButton.hidden = Boolean(text);
  }

  async function refresh(status) {
    if (status.headquarters !== status.device_id) {
      showPlaceholder(translate('fleet.elsewhere', { name: status.headquarters }));
      return;
    }
    if (fleet && Math.abs(Date.now() - lastReadMs) < REFRESH_MS_PER_DEVICE * fleet.devices.length) {
      return;
    }
    fleet = await callIfPresent(`fleet?${query}`);
    showPlaceholder(!fleet && translate('fleet.ended'));
    if (fleet) {
      lastReadMs = Date.now();
      const assignment = fleet.assignments.find((item) => item.selected);
      views = indexFleet(fleet, assignment);
      if (assignment) {
        renderList(summary, [describeCoverage(assignment.label, assignment)], createFleetRow);
      } else {
        renderList(summary, [describeFleet(fleet)], ([tone, text]) => createElement('li', createNotice(tone, text)));
      }
      renderRows();
    }
  }

  showPlaceholder(translate('fleet.loading'));
  const heading = assignmentId ? createLink('a#fleet-back', '#fleet', translate('fleet.back')) : createElement('h2', translate('tab.fleet'));
  return { element: createElement('section.stack', createRow(heading, exportButton), placeholder, content), refresh };
}

export const createFleetScreen = (parameter) => (parameter === 'referrals' ? createReferralsScreen() : createStateScreen(parameter));
