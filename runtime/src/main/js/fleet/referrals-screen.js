// The monthly figure of headquarters: what became of each village's urgent referrals.
import { callApi } from '../platform/api.js';
import { saveContent } from '../platform/download.js';
import { formatMonth, formatPercent, joinParts } from '../text/format.js';
import { createSearch } from '../text/search.js';
import { translate } from '../text/translate.js';
import { createBadge, createButton, createField, createHint, createLink, createNotice, createRow, createSearchInput, createUserText } from '../ui/controls.js';
import { createElement, renderList, setAttributes, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';

const PAGE_SIZE = 50;
const REFRESH_MS_PER_DEVICE = 20;
const HOUR_COUNTS = [2, 6, 24];

function formatBounds(minimum, maximum, format) {
  return format(minimum) === format(maximum) ? format(minimum) : translate('referrals.range', { low: format(minimum), high: format(maximum) });
}

const createFigure = (label, minimum, maximum, total) => createElement('div',
  createElement('dt', label),
  createElement('dd', formatBounds(minimum, maximum, String)),
  createElement('dd.hint', formatBounds(minimum, maximum, (count) => formatPercent(count / total))));

function describeMissing({ village, missing_count: count, device_count: total, missing_devices: devices }) {
  const names = village === undefined ? [] : devices.map((device) => device.name);
  const others = names.length > 0 && count > names.length && translate('list.others', { count: count - names.length });
  return count > 0 && joinParts(translate('referrals.missing', { count, total }), names.join(', '), others);
}

function createFigureRow(row) {
  return createElement('li', createElement('div.item.fleet-row.stack',
    createElement('div.group.spread', createUserText('h3', row.village ?? translate('referrals.allVillages')),
      createBadge('neutral', translate('referrals.sent', { count: row.sent }))),
    row.sent > 0 && createElement('dl.figures',
      ...HOUR_COUNTS.map((count) =>
        createFigure(translate('referrals.shownWithin', { count }), row[`shown_${count}h_min`], row[`shown_${count}h_max`], row.sent)),
      ...['seen', 'arrived', 'failed'].map((name) => createFigure(translate(`referrals.${name}`), row[name], row[name], row.sent))),
    createNotice('warning', describeMissing(row))));
}

export function createReferralsScreen() {
  let figure = null;
  let lastReadMs = 0;
  const list = new PagedList({ id: 'referral-list', pageSize: PAGE_SIZE, createItem: createFigureRow, onGrow: renderRows });
  const searchInput = createSearchInput('referral-search', translate('referrals.search'), renderRows);
  const monthSelect = Object.assign(createElement('select#referral-month'), { onchange: renderRows });
  const exportButton = createButton('button#referral-export', translate('fleet.export'), () => saveContent('vikela-referrals.csv', figure.csv_path));
  const total = createElement('ul#referral-total.list');
  const placeholder = createElement('p.placeholder');
  const content = createElement('div.stack', createElement('h2', translate('referrals.heading')),
    createField(translate('referrals.month'), monthSelect), total, createHint(translate('referrals.explanation')), searchInput, list.element);

  function renderRows() {
    const month = figure.months.find((item) => item.month === monthSelect.value);
    const villages = createSearch(month.villages, (row) => row.village)(searchInput.value);
    renderList(total, [month.total], createFigureRow);
    list.renderItems(villages.slice(0, list.limit), translate('fleet.empty'), villages.length);
  }

  function showPlaceholder(text) {
    showText(placeholder, text);
    content.hidden = Boolean(text);
    exportButton.hidden = Boolean(text);
  }

  async function refresh(status) {
    if (status.headquarters !== status.device_id) {
      showPlaceholder(translate('fleet.elsewhere', { name: status.headquarters }));
    } else if (!figure || Math.abs(Date.now() - lastReadMs) >= REFRESH_MS_PER_DEVICE * figure.months[0].total.device_count) {
      figure = await callApi('fleet/referrals');
      lastReadMs = Date.now();
      renderList(monthSelect, figure.months.map(({ month }) => month), (value) => setAttributes(createElement('option', formatMonth(value)), { value }));
      showPlaceholder('');
      renderRows();
    }
  }

  showPlaceholder(translate('fleet.loading'));
  const back = createLink('a#fleet-back', '#fleet', translate('fleet.back'));
  return { element: createElement('section.stack', createRow(back, exportButton), placeholder, content), refresh };
}
