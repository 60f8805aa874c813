import { callApi } from '../platform/api.js';
import { loadValue, saveValue } from '../platform/storage.js';
import { formatId, formatTime } from '../text/format.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createBadge, createHint, createRow } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';

const PAGE_SIZE = 20;

const getSeenKey = (status) => `seenLossCount-${status.incarnation}`;

function createItem(entry) {
  const id = ['catalog', 'dropped_notes'].includes(entry.kind) ? entry.id : formatId(entry.id);
  const title = translate(`damage.kind.${entry.kind}`, { id }) || translate('damage.kind.store');
  return createElement('li.item', createRow(
    [createElement('h3', title), createHint(formatTime(entry.detected_at))],
    entry.recoverable
      ? createBadge('warning', translate('damage.recoverable'))
      : createBadge('danger', translate('damage.lost'))));
}

/** Returns a warning if there are losses that the user has not seen. */
export const describeDamageWarning = (status) =>
  status.damage.lost_item_count > loadValue(getSeenKey(status), 0) && translate('banner.damage');

/** Lists the items that flash damage has affected, if there are any. */
export function createDamageSection() {
  const list = new PagedList({ id: 'damage-list', pageSize: PAGE_SIZE, createItem, onGrow: requestRefresh });
  const element = createElement('div.stack',
    createElement('h3.heading.urgent', translate('damage.heading')), createHint(translate('damage.advice')), list.element);
  element.hidden = true;

  async function refresh(status) {
    const entryCount = status.damage.entry_count;
    element.hidden = entryCount === 0;
    if (entryCount > 0) {
      const { entries } = await callApi(`damage?after=${Math.max(0, entryCount - list.limit)}`);
      list.renderItems(entries.reverse(), '', entryCount);
      saveValue(getSeenKey(status), status.damage.lost_item_count);
    }
  }

  return { element, refresh };
}
