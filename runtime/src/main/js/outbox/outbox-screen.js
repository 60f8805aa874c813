import { createNoteRow, describeRow, markOpenRow } from '../note/note-row.js';
import { isFollowUpDue } from '../note/status.js';
import { callApi, encodeQuery } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { formatShortTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createGroup, createRow, createSearchInput, createToggle, isPressed } from '../ui/controls.js';
import { createElement, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import { describeAdvice } from './advice.js';
import {
  describeReceiptDelays, describeState, describeWarning, hasFailed, isOldLoss, isPartlyDelivered, isUnhandled,
  listDeliveryBadges, listOverdueNotes,
} from './delivery.js';
import { createHandoverButton } from './handover.js';
import { OutboxReader } from './outbox-reader.js';
import { isRetractionUnsaved } from './recall.js';
import { describeTakers } from './whereabouts.js';

const PAGE_SIZE = 30;
const SEARCH_DELAY_MS = 250;

function describeNote(note, roster) {
  const warning = isRetractionUnsaved(note) ? translate('retract.unsaved') : isUnhandled(note) && describeWarning(note);
  // The delivery badges count the attachments of a partly delivered note.
  return describeRow({ ...note, direction: 'out', attachments: isPartlyDelivered(note) ? [] : note.attachments }, {
    name: translate('note.to', { name: note.destination_name }),
    village: roster.byId.get(note.destination)?.village,
    time: formatShortTime(note.saved_at),
    badges: listDeliveryBadges(note),
    hint: hasFailed(note) ? describeState(note) : joinParts(describeTakers(note), !warning && describeReceiptDelays(note)),
    warning,
    advice: describeAdvice(note)?.lines[0],
  });
}

const compareFollowUps = (first, second) =>
  Date.parse(first.follow_up_date) - Date.parse(second.follow_up_date) || first.index - second.index;

/** Lists overdue notes, then the follow-ups that are due, then all others, newest first. A search lists only its matches. */
export function createOutboxScreen() {
  const createList = (id) => new PagedList({ id, pageSize: PAGE_SIZE, createItem: createNoteRow, onGrow: requestRefresh });
  const reader = new OutboxReader();
  const [overdue, due] = ['overdue-list', 'follow-up-list'].map((id) => {
    const section = { list: createList(id), heading: createElement('h3.heading.urgent') };
    return { ...section, element: Object.assign(createElement('div.stack', section.heading, section.list.element), { hidden: true }) };
  });
  const otherList = createList('outbox-list');
  const otherHeading = createElement('h3.heading');
  const handoverButton = Object.assign(createHandoverButton(), { hidden: true });
  let searchTimer = 0;
  let lastSearch = { key: '', notes: [] };
  const searchInput = createSearchInput('outbox-search', translate('inbox.search'), () => {
    clearTimeout(searchTimer);
    searchTimer = setTimeout(requestRefresh, SEARCH_DELAY_MS);
  });
  const followUpToggle = Object.assign(createToggle('button#filter-follow-ups', '', requestRefresh), { hidden: true });
  const oldLossToggle = Object.assign(createToggle('button#show-old-losses', '', requestRefresh), { hidden: true });
  const element = createElement('section.stack',
    createRow(createElement('h2', translate('tab.outbox')), handoverButton), searchInput, createGroup(followUpToggle, oldLossToggle),
    overdue.element, due.element, otherHeading, otherList.element);

  /** A search reads the whole outbox, so it is repeated only after a commit. */
  async function searchNotes(q, status) {
    const key = [status.epoch, status.storage.commit_count, q].join();
    if (key !== lastSearch.key) {
      lastSearch = { key, notes: (await callApi(`messages?${encodeQuery({ q })}`)).messages.reverse() };
    }
    return lastSearch.notes;
  }

  function renderSection(section, rows, key) {
    section.element.hidden = rows.length === 0;
    showText(section.heading, translate(key, { count: rows.length }));
    section.list.renderItems(rows, '');
  }

  async function refresh(status) {
    const q = searchInput.value.trim();
    const onlyFollowUps = isPressed(followUpToggle);
    const filtered = Boolean(q) || onlyFollowUps;
    const [roster, warnedNotes, { messages: followUps }, foundNotes, handover] = await Promise.all([
      loadRoster(status), filtered ? [] : listOverdueNotes(), callApi('messages?follow_up=true'),
      q ? searchNotes(q, status) : reader.listNewest(status, otherList.limit + 1), callApi('handover')]);
    const oldLossCount = warnedNotes.filter(isOldLoss).length;
    const overdueNotes = warnedNotes.filter((note) => isPressed(oldLossToggle) || !isOldLoss(note));
    const isAmong = (notes) => (note) => notes.some((other) => other.message_id === note.message_id);
    followUps.sort(compareFollowUps);
    const dueNotes = filtered ? [] : followUps.filter(isFollowUpDue);
    const listedNotes = onlyFollowUps ? followUps.filter((note) => !q || isAmong(foundNotes)(note)) : foundNotes;
    const otherNotes = listedNotes.slice(0, otherList.limit + 1).filter((note) => !isAmong([...overdueNotes, ...dueNotes])(note));
    const [overdueRows, dueRows, otherRows] = await Promise.all([overdueNotes.reverse(), dueNotes, otherNotes].map((notes) =>
      Promise.all(notes.map((note) => describeNote(note, roster)))));

    const hasSections = overdueRows.length + dueRows.length > 0;
    handoverButton.hidden = handover.urgent_count === 0;
    showText(followUpToggle, (followUps.length > 0 || onlyFollowUps) && translate('outbox.followUps', { count: followUps.length }));
    showText(oldLossToggle, oldLossCount > 0 && translate('outbox.oldLosses', { count: oldLossCount }));
    followUpToggle.parentElement.hidden = followUpToggle.hidden && oldLossToggle.hidden;
    renderSection(overdue, overdueRows, 'outbox.overdue');
    renderSection(due, dueRows, 'outbox.followUpsDue');
    showText(otherHeading, hasSections && otherRows.length > 0 && translate('list.otherNotes'));
    otherList.renderItems(otherRows, !hasSections && translate(filtered ? 'outbox.noMatch' : 'outbox.empty'),
      listedNotes.length > otherList.limit ? Infinity : otherRows.length);
    markOpenRow(element);
  }

  return { element, refresh };
}
