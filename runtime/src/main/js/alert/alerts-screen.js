import { callApi, encodeQuery } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { formatDuration, formatTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createActionButton, requestRefresh } from '../ui/action.js';
import { createBadge, createField, createGroup, createHint, createNotice, createUserText } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { createElement, setAttributes } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import { INPUT_EVENTS, isAttended, isInView } from '../ui/visibility.js';
import { createAlertForm } from './alert-form.js';
import { describeAudience, describeTitleNotice, describeWithdrawal, MAX_TEXT_LENGTH } from './alert-text.js';

const PAGE_SIZE = 10;

const isUnopened = (alert) => alert.addressed && !alert.opened;

async function withdrawAlert(alertId) {
  const input = setAttributes(createElement('input#alert-reason'), { maxlength: MAX_TEXT_LENGTH, dir: 'auto' });
  const field = createField(translate('alerts.reasonLabel'), input);
  if (await askConfirmation(translate('alerts.withdrawQuestion'), field, translate('alerts.withdraw'))) {
    await callApi(`alerts/${alertId}?${encodeQuery({ reason: input.value.trim() })}`, { method: 'DELETE' });
  }
}

function createAlertItem(alert) {
  const withdrawal = alert.state === 'withdrawn'
    && (alert.suspended
      ? translate(alert.sha256 ? 'alerts.titleSuspended' : 'alerts.suspended')
      : describeWithdrawal(alert.sha256 ? 'alerts.titleWithdrawn' : 'alerts.withdrawn', alert.reason));
  const publisher = withdrawal && !alert.suspended ? translate('alerts.withdrawnBy', { name: alert.publisher_name }) : alert.publisher_name;
  return createElement('li.item.stack',
    createGroup(
      alert.isNew && createBadge('new', translate('alerts.new')),
      alert.state === 'expired' && createBadge('neutral', translate('alerts.expired'))),
    alert.sha256
      ? createElement('h3', describeTitleNotice(alert))
      : createUserText('p.note-body', withdrawal ? createElement('s', alert.text) : alert.text),
    createNotice('danger', withdrawal),
    createNotice('neutral', alert.current_sha256 && translate('alerts.versionCurrent')),
    createNotice('warning', alert.unconfirmed && translate('alerts.unconfirmed')),
    createHint(joinParts(publisher, describeAudience(alert.assigned_to),
      alert.sent_at && translate('alerts.sentAt', { time: formatTime(alert.sent_at) }), alert.arrival)),
    alert.withdrawable
      && createActionButton('button.delete', translate('alerts.withdraw'), () => withdrawAlert(alert.alert_id)));
}

/** Lists alerts and withdrawals, the latest first. One is opened if it is in view when the user opens or touches the screen. */
export function createAlertsScreen() {
  const list = new PagedList({ id: 'alert-list', pageSize: PAGE_SIZE, createItem: createAlertItem, onGrow: requestRefresh });
  const element = createElement('section.stack', createElement('h2', translate('alerts.title')), list.element);
  // These keep their badge until the user leaves the screen.
  const newIds = new Set();
  let listedAlerts = null;

  function markVisibleAlerts() {
    const seenAlerts = (listedAlerts ?? [])
      .filter((alert, index) => element.isConnected && isUnopened(alert) && isInView(list.list.children[index]));
    return Promise.all(seenAlerts.map((alert) => {
      alert.opened = true;
      return callApi(`alerts/${alert.alert_id}/open`, { method: 'POST' }).then(requestRefresh);
    }));
  }

  // A failure only leaves an alert unopened.
  const handleInput = (event) => !event.target.closest('dialog') && markVisibleAlerts().catch(() => {});
  INPUT_EVENTS.forEach((type) => document.body.addEventListener(type, handleInput, { passive: true }));

  async function refresh(status) {
    if (status.publisher && !element.querySelector('#alert-form')) {
      element.insertBefore(createAlertForm(await loadRoster(status)), list.element);
    }
    const { alerts } = await callApi('alerts');
    alerts.filter(isUnopened).forEach((alert) => newIds.add(alert.alert_id));
    const described = alerts.map(({ age_s: ageSeconds, ...alert }) => ({
      ...alert,
      arrival: translate('alerts.arrived', { duration: formatDuration(ageSeconds) }),
      isNew: newIds.has(alert.alert_id),
      withdrawable: status.publisher && alert.state === 'active',
    }));
    const firstRendering = !listedAlerts;
    list.limit = Math.max(list.limit, alerts.map(isUnopened).lastIndexOf(true) + 1);
    list.renderItems(described, translate('alerts.none'));
    listedAlerts = alerts.slice(0, list.limit);
    if (firstRendering && isAttended()) {
      await markVisibleAlerts();
    }
  }

  return { element, refresh, dispose: () => INPUT_EVENTS.forEach((type) => document.body.removeEventListener(type, handleInput)) };
}
