import { searchInbox } from '../inbox/search.js';
import { saveContent } from '../platform/download.js';
import { callPinApi } from '../platform/pin.js';
import { loadRoster } from '../platform/roster.js';
import { formatDuration } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createGroup } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { createElement, renderList, showText } from '../ui/dom.js';
import { createDamageSection } from './damage.js';
import { createDataCard } from './data-card.js';
import { createLanguagePicker } from './language-picker.js';
import { createPinCard } from './pin-card.js';
import { createStatusCard, describeStatus } from './status-cards.js';

async function exportArchive() {
  if (await askConfirmation(translate('export.question'), translate('export.explanation'), translate('export.confirm'), 'primary')) {
    const [date] = new Date().toISOString().split('T');
    saveContent(`vikela-notes-${date}.zip`, (await searchInbox({}, 0)).archive_path);
  }
}

export function createDeviceScreen() {
  const damage = createDamageSection();
  const dataCard = createDataCard();
  const pinList = createElement('ul#pin-card');
  const retention = createElement('p#retention.hint');
  const statusList = createElement('ul#device-cards.stack');
  const element = createElement('section.stack',
    createElement('h2', translate('device.heading')),
    damage.element,
    createElement('div.card', createLanguagePicker()),
    pinList,
    dataCard.element,
    createElement('div.card.stack', createElement('h3', translate('retention.heading')), retention,
      createGroup(createActionButton('button#export', translate('export.action'), exportArchive))),
    statusList);

  async function refresh(status) {
    const [roster, pin] = await Promise.all([loadRoster(status), callPinApi('pin'), damage.refresh(status)]);
    renderList(pinList, [{ hasPin: pin.set, idleTimeoutSeconds: pin.idle_timeout_s }], createPinCard);
    showText(retention, roster.retention_s
      ? translate('retention.period', { duration: formatDuration(roster.retention_s) })
      : translate('retention.none'));
    dataCard.refresh(status);
    renderList(statusList, describeStatus(status, roster), createStatusCard);
  }

  return { element, refresh };
}
