import { callApi, isUnanswered } from '../platform/api.js';
import { formatPerson } from '../text/format.js';
import { createSearch } from '../text/search.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import {
  createAlert, createButton, createGroup, createHint, createNotice, createProgress, createSearchInput,
} from '../ui/controls.js';
import { closeDialog, showDialog } from '../ui/dialog.js';
import { createElement, renderList, setAttributes, showText } from '../ui/dom.js';

const POLL_INTERVAL_MS = 1000;
const MAX_LISTED_COUNT = 6;
const CONFLICT = 409;
const NO_NOTES = { note_count: 0, taker: {} };

/** Returns what the taker has, and then why it lacks the rest, as arguments of createLine. */
function describeProgress(handover) {
  const { state, note_count: count, pending_attachment_bytes: pendingBytes } = handover;
  const { name } = handover.taker;
  const takenCount = handover.confirmed_count + handover.delivered_count;
  const failure = state === 'incomplete' && { tone: 'danger', text: translate(`handover.reason.${handover.reason}`, { name }) };
  if (count === 0) {
    return [{ tone: 'neutral', text: translate('handover.nothing') }];
  }
  if (takenCount < count) {
    return [
      { tone: failure ? 'warning' : 'neutral', text: translate('handover.partial', { name, taken: takenCount, count }) },
      failure || { text: translate(`handover.state.${state}`, { name }), fraction: takenCount / count },
    ];
  }
  return [
    { tone: 'success', text: translate(handover.confirmed_count > 0 ? 'handover.confirmed' : 'handover.delivered',
      { name, count: handover.confirmed_count || count }) },
    pendingBytes > 0 && (failure
      ? { tone: 'warning', text: translate('handover.attachmentsMissing') }
      : { text: translate('handover.attachments'), fraction: 1 - pendingBytes / handover.attachment_bytes }),
    failure,
  ].filter(Boolean);
}

function describeScan({ neighbors, scan_remaining_s: remainingSeconds }) {
  const emptyKey = remainingSeconds > 0 ? 'handover.scanning' : 'handover.nobody';
  return [{ tone: 'neutral', text: translate(neighbors.length > 0 ? 'handover.choose' : emptyKey) }];
}

const createLine = ({ tone, text, fraction }) =>
  createElement('li.stack', tone ? createNotice(tone, text) : createHint(text), !tone && createProgress(fraction, text));

/** Lets the user pick a device nearby, and shows the handover's progress. Closing it cancels nothing. */
async function showHandoverDialog() {
  const lineList = setAttributes(createElement('ul#handover-status.stack'), { 'aria-live': 'polite' });
  const takerList = createElement('ul#handover-takers.list');
  const searchInput = createSearchInput('handover-search', translate('handover.search'), renderDialog);
  const retryButton = createButton('button#handover-retry.primary', translate('handover.retry'), () => startHandover());
  const alert = createAlert();
  let handover = await callApi('handover');
  let requestCount = 0;
  let nothingPending = false;
  let unanswered = false;

  function renderDialog() {
    const idle = handover.state === 'idle' && !nothingPending;
    const takers = nothingPending || handover.state === 'complete' ? [] : handover.neighbors
      .filter((neighbor) => neighbor.device_id !== handover.taker?.device_id)
      .map(({ device_id: id, name, village }) => ({ id, label: formatPerson(name, village) }));
    const lines = idle ? describeScan(handover) : describeProgress(nothingPending ? NO_NOTES : handover);
    if (!idle && takers.length > 0) {
      lines.push({ tone: 'neutral', text: translate('handover.chooseOther') });
    }
    searchInput.hidden = (takers.length === 0 && !idle) || (takers.length <= MAX_LISTED_COUNT && !searchInput.value);
    retryButton.hidden = idle ? handover.scan_remaining_s > 0 : handover.state !== 'incomplete';
    renderList(lineList, lines, createLine);
    renderList(takerList, createSearch(takers, (taker) => taker.label)(searchInput.value).slice(0, MAX_LISTED_COUNT),
      ({ id, label }) => createElement('li', createButton('button.option', label, () => startHandover(id))));
  }

  /** Ignores an answer that a later change has outdated. */
  async function refreshDialog(options) {
    const requestNumber = requestCount;
    try {
      const answer = await callApi('handover', options);
      if (requestNumber === requestCount) {
        handover = answer;
      }
      if (unanswered) {
        unanswered = false;
        showText(alert, '');
      }
    } catch (error) {
      nothingPending = error.status === CONFLICT;
      unanswered = isUnanswered(error);
      showText(alert, !nothingPending && error.message);
    }
    renderDialog();
  }

  function startHandover(takerId) {
    requestCount++;
    nothingPending = false;
    showText(alert, '');
    return refreshDialog({ method: 'PUT', body: { device_id: takerId } });
  }

  if (!['connecting', 'transferring'].includes(handover.state)) {
    handover = await callApi('handover', { method: 'PUT', body: {} });
  }
  renderDialog();
  const timer = setInterval(() => refreshDialog(), POLL_INTERVAL_MS);
  await showDialog('dialog.stack', translate('handover.action'),
    createElement('h2', translate('handover.action')), alert, lineList, searchInput, takerList,
    createGroup(createButton('button#dialog-cancel', translate('action.close'), () => closeDialog()), retryButton));
  clearInterval(timer);
}

export const createHandoverButton = () =>
  createActionButton('button.primary.hand-over', translate('handover.action'), showHandoverDialog);
