import { translate } from '../text/translate.js';

export const MAX_TEXT_LENGTH = 500;

/** Returns the heading of the notice that a title was withdrawn. */
export const describeTitleNotice = (alert) =>
  translate(alert.current_sha256 ? 'alerts.stopUsingVersion' : 'alerts.stopUsing', { name: alert.text });

export function describeAudience(audience) {
  return audience === 'everyone'
    ? translate('alerts.toEveryone')
    : audience.length > 0 && translate('alerts.toVillages', { villages: audience.join(', ') });
}

/** Returns the message of `key`, followed by the publisher's `reason` if there is one. */
export function describeWithdrawal(key, reason) {
  return reason ? `${translate(key)} ${translate('alerts.reason', { reason })}` : translate(key);
}
