// Each describe function returns the argument of createFleetRow, so that an unchanged row is not rebuilt.
import { formatDuration, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createBadge, createHint, createProgress, createUserText } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';

const TONES = new Map([
  ['silent', 'danger'], ['never_heard', 'warning'], ['low_battery', 'warning'], ['cut_off', 'danger'],
  ['interrupted', 'warning'], ['reporting', 'success'],
]);

/** The states of a device, in the order in which they are listed. */
export const DEVICE_STATES = Array.from(TONES.keys());

/** Returns the API's state, except that a recent outage overrides "reporting". */
export const getState = (row) => (row.state === 'reporting' && row.outage_s > 0 ? 'interrupted' : row.state);

/** Creates a list item, which is a button if there is an `onclick`. */
export function createFleetRow({ title, tone, badge, fraction, advice, lines }, onclick) {
  const content = [
    createElement('div.group.spread', createUserText('h3', title), createBadge(tone, badge)),
    fraction !== undefined && createProgress(fraction, badge),
    advice && createElement('p.advice', advice),
    ...lines.map(createHint),
  ];
  return createElement('li', onclick
    ? Object.assign(createElement('button.option.item.fleet-row', ...content), { type: 'button', onclick })
    : createElement('div.item.fleet-row', ...content));
}

const describeState = (row) => ({ tone: TONES.get(getState(row)), badge: translate(`fleet.state.${getState(row)}`) });

const describeDuration = (key, seconds) => seconds !== undefined && translate(key, { duration: formatDuration(seconds) });

const describeAge = (row) => describeDuration(row.heard_age_uncertain ? 'fleet.heardAtLeast' : 'fleet.heard', row.heard_age_s);

const describeCount = (key, count) => count > 0 && translate(key, { count });

const describeFailures = (count) => describeCount('fleet.urgentFailed', count);

const hasUrgentProblem = (row) => row.urgent_failed_count > 0 || row.urgent_unseen_count > 0;

/** Failed and unseen urgent notes override the state "reporting". */
const describeOutcome = (row) => (row.state === 'reporting' && hasUrgentProblem(row)
  ? { tone: 'danger', badge: translate(row.urgent_failed_count > 0 ? 'fleet.failing' : 'fleet.unseen') }
  : describeState(row));

const describeBacklog = (row) => joinParts(
  describeFailures(row.urgent_failed_count),
  describeCount('fleet.urgentUnseen', row.urgent_unseen_count),
  describeCount('fleet.pending', row.pending_count),
  describeCount('fleet.urgent', row.urgent_pending_count),
  describeDuration('fleet.oldest', row.oldest_pending_s));

const describeProblems = (counts) => joinParts(
  describeCount('fleet.silentCount', counts.silent),
  describeCount('fleet.neverHeardCount', counts.never_heard),
  describeCount('fleet.lowBatteryCount', counts.low_battery),
  describeCount('fleet.interruptedCount', counts.interrupted));

/** Returns the problems and the urgent backlog of the whole fleet as [tone, text]. */
export function describeFleet({ villages, devices }) {
  const counts = {};
  devices.forEach((device) => {
    counts[getState(device)] = (counts[getState(device)] ?? 0) + 1;
  });
  const cutOffCount = villages.filter((village) => village.state === 'cut_off').length;
  const sumField = (name) => villages.reduce((count, village) => count + village[name], 0);
  const problems = joinParts(
    describeFailures(sumField('urgent_failed_count')), describeCount('fleet.urgentUnseen', sumField('urgent_unseen_count')),
    describeCount('fleet.cutOffCount', cutOffCount), describeProblems(counts));
  const backlog = describeCount('fleet.urgentPending', sumField('urgent_pending_count'));
  return [(problems && 'warning') || (backlog ? 'neutral' : 'success'), joinParts(problems || translate('fleet.healthy'), backlog)];
}

export function describeVillage(village) {
  const { silent } = village.state_counts;
  const hasSilentDevices = village.state === 'reporting' && silent > 0 && !hasUrgentProblem(village);
  return {
    title: village.village,
    ...(hasSilentDevices ? { tone: 'warning', badge: describeCount('fleet.silentCount', silent) } : describeOutcome(village)),
    advice: translate(`fleet.advice.village.${village.state}`),
    lines: [
      joinParts(describeCount('fleet.deviceCount', village.device_count), describeAge(village)),
      village.state !== 'never_heard' && describeProblems({ ...village.state_counts, silent: hasSilentDevices ? 0 : silent }),
      describeDuration('fleet.reportDelay', village.report_delay_s),
      describeDuration('fleet.receiptDelay', village.receipt_delay_s),
      describeBacklog(village),
    ],
  };
}

export function describeDevice(device) {
  const power = device.battery_percent === undefined ? translate('fleet.mains') : translate('fleet.battery', { count: device.battery_percent });
  return {
    title: device.name,
    ...describeOutcome(device),
    advice: translate(`fleet.advice.device.${getState(device)}`),
    lines: [
      joinParts(device.device_id, device.village),
      describeAge(device),
      device.version !== undefined
        && joinParts(power, translate('fleet.version', { version: device.version }), describeCount('fleet.relayed', device.relayed_count)),
      describeDuration('fleet.outage', device.outage_s),
      describeBacklog(device),
    ],
  };
}

/** Describes the counts of an assignment, or of one of its villages. */
export function describeCoverage(title, counts) {
  const isAlert = counts.opened_count !== undefined;
  const count = isAlert ? counts.opened_count : counts.received_count;
  const total = counts.device_count;
  const received = translate('fleet.receivedCount', { count: counts.received_count, total });
  return {
    id: counts.id,
    title,
    tone: count === total ? 'success' : 'neutral',
    badge: isAlert ? translate('fleet.openedCount', { count, total }) : received,
    fraction: count / Math.max(1, total),
    lines: [isAlert && received],
  };
}

/** Returns 0 if the device has not confirmed the selected assignment, 1 if it has not opened it, or else 2. */
export const rankHolder = (device) => Number(device.received) + Number(device.opened ?? device.received);

export function describeHolder(device) {
  const [tone, key] = [
    ['danger', 'fleet.unconfirmed'], ['warning', 'fleet.unopened'], ['success', device.opened ? 'fleet.opened' : 'fleet.received'],
  ][rankHolder(device)];
  const state = device.state !== 'reporting' && describeState(device).badge;
  return { title: device.name, tone, badge: translate(key), lines: [joinParts(device.device_id, device.village, state, describeAge(device))] };
}
