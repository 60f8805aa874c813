import { callApi } from '../platform/api.js';
import { formatBytes } from '../text/format.js';
import { translate } from '../text/translate.js';
import { runAction } from '../ui/action.js';
import { createField, createHint, createProgress, createRow } from '../ui/controls.js';
import { createElement, setChildren } from '../ui/dom.js';

const MEGABYTE = 1e6;
const LIMITS_MEGABYTES = [0, 5, 10, 20, 50, 100, 500, 2000];

function createOption(value, text) {
  return Object.assign(createElement('option', text), { value });
}

function saveLimit(value) {
  return callApi('data-budget', value === '' ? { method: 'DELETE' } : { method: 'PUT', body: { megabytes: Number(value) } });
}

/** Creates the card that shows the use of mobile data and sets its limit. It is hidden if there is no hub. */
export function createDataCard() {
  const usage = createElement('div#data-usage.stack');
  const select = createElement('select#data-limit');
  select.addEventListener('change', () => runAction(() => saveLimit(select.value)));
  const element = createElement('div#data-card.card.stack', usage, createField(translate('data.limit'), select));
  element.hidden = true;
  let shownLimits = '';

  function showLimits({ budget_bytes: limitBytes, program_budget_bytes: programBytes, budget_overridden: overridden }) {
    // Replacing the options would close the list under the user's finger.
    const limits = [limitBytes, programBytes, overridden].join();
    if (limits !== shownLimits) {
      shownLimits = limits;
      const choices = [...new Set([...LIMITS_MEGABYTES, limitBytes / MEGABYTE])].sort((first, second) => first - second);
      setChildren(select,
        createOption('', translate('data.programLimit', { size: formatBytes(programBytes) })),
        ...choices.map((count) => createOption(count, count === 0 ? translate('data.off') : formatBytes(count * MEGABYTE))));
      select.value = overridden ? limitBytes / MEGABYTE : '';
    }
  }

  function refresh({ uplink }) {
    element.hidden = !uplink.configured;
    const title = translate('data.title');
    const sizes = { used: formatBytes(uplink.used_bytes), size: formatBytes(uplink.budget_bytes) };
    setChildren(usage,
      createRow(createElement('h3', title), createElement('span', translate('device.storageUse', sizes))),
      createProgress(uplink.used_bytes / Math.max(1, uplink.budget_bytes), title),
      createHint(uplink.budget_bytes === 0 ? translate('data.offHint') : translate(`data.state.${uplink.state}`)),
      createHint(translate('data.hint')));
    showLimits(uplink);
  }

  return { element, refresh };
}
