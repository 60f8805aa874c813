import { createImportControls } from '../note/note-file.js';
import { createNoteRow, describeRow, markOpenRow } from '../note/note-row.js';
import { formatShortTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { getChangeCount, requestRefresh } from '../ui/action.js';
import { createRow } from '../ui/controls.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import { describeAbsence, listEntryBadges } from './entry-text.js';
import { InboxFilters } from './filters.js';
import { searchPatientFirst, searchInbox, URGENT_UNREAD } from './search.js';

const PAGE_SIZE = 30;
const URGENT_PAGE_SIZE = 100;

/** `entries` are newest first. */
function describeEntry(entry, position, entries) {
  const previous = entries.slice(position + 1).find((other) => other.sender === entry.sender);
  const senderReset = previous && previous.incarnation !== entry.incarnation;
  return describeRow(entry, {
    name: entry.sender_name,
    village: joinParts(entry.sender_village, entry.reply_to_name),
    time: formatShortTime(entry.received_at),
    unread: !entry.read && entry.kind !== 'deleted',
    absence: describeAbsence(entry)?.title,
    badges: listEntryBadges(entry),
    hint: translate(`entry.sender.${entry.sender_status}`) || (senderReset && translate('entry.senderReset')),
  });
}

/** Lists unread urgent notes, then all others; or the urgent notes that came since a filter was set, then its matches. */
export function createInboxScreen() {
  const createList = (id, pageSize) => new PagedList({ id, pageSize, createItem: createNoteRow, onGrow: requestRefresh });
  const urgentList = createList('urgent-list', URGENT_PAGE_SIZE);
  const otherList = createList('inbox-list', PAGE_SIZE);
  const filters = new InboxFilters(() => {
    otherList.resetLimit();
    requestRefresh();
  });
  const unreadTotal = createElement('p#inbox-unread.hint');
  const urgentHeading = setAttributes(createElement('h3#urgent-heading.heading.urgent'), { 'aria-live': 'polite' });
  const urgentSection = Object.assign(createElement('div.stack', urgentHeading, urgentList.element), { hidden: true });
  const otherHeading = createElement('h3.heading');
  const progress = Object.assign(createElement('p#search-progress.hint'), { hidden: true });
  let renderedVersion = '';
  let renderedQuery = '';
  let listedUrgentIds = new Set();

  async function refresh(status) {
    const parameters = filters.getParameters();
    const version = [status.epoch, status.roster_version, status.roster_current, status.storage.commit_count, getChangeCount(),
      new Date().toDateString()].join();
    if (version !== renderedVersion) {
      renderedVersion = await renderEntries(parameters) ? version : '';
    }
    markOpenRow(element);
  }

  /** Resolves with false if the user has left the screen or changed the filters meanwhile. */
  async function renderEntries(parameters) {
    const unreadUrgent = (await searchInbox(URGENT_UNREAD, urgentList.limit)).entries;
    if (!parameters) {
      listedUrgentIds = new Set(unreadUrgent.map((entry) => entry.message_id));
    }
    const urgentEntries = unreadUrgent.filter((entry) => !parameters || !listedUrgentIds.has(entry.message_id));
    const isCurrent = () => element.isConnected && JSON.stringify(parameters) === JSON.stringify(filters.getParameters());
    const page = await searchPatientFirst(parameters, otherList.limit + urgentEntries.length, async (partial) => {
      if (parameters?.q && parameters.q !== renderedQuery && otherList.limit === PAGE_SIZE) {
        await renderPage({ ...partial, next_before: null }, urgentEntries, '', true);
        showText(progress, translate('inbox.searching'));
      }
      return isCurrent();
    });
    if (!isCurrent()) {
      return false;
    }
    await renderPage(page, urgentEntries, translate(parameters ? 'inbox.noMatch' : 'inbox.empty'), Boolean(parameters));
    showText(progress, '');
    renderedQuery = parameters?.q;
    return true;
  }

  async function renderPage(page, urgentEntries, emptyText, filtered) {
    const urgentIndexes = new Set(urgentEntries.map((entry) => entry.index));
    const otherEntries = page.entries.filter((entry) => !urgentIndexes.has(entry.index)
      && (filtered || !(urgentEntries.length >= urgentList.limit && entry.priority === 'urgent' && !entry.read)));
    const emptyShown = filtered ? page.entries.length === 0 : urgentEntries.length === 0;
    const entries = [...urgentEntries, ...otherEntries].sort((first, second) => second.index - first.index);
    const rows = await Promise.all(entries.map(describeEntry));
    const selectRows = (selected) => selected.map((entry) => rows[entries.indexOf(entry)]);
    const urgentCount = filtered ? urgentEntries.length : page.unread_urgent_count;

    showText(unreadTotal, page.unread_count > 0 && translate('inbox.unreadCount', { count: page.unread_count }));
    filters.showCounts({ undecided: page.undecided_count, setAside: page.set_aside_count });
    urgentSection.hidden = urgentEntries.length === 0;
    showText(urgentHeading, translate('banner.urgent', { count: urgentCount }));
    urgentList.renderItems(selectRows(urgentEntries), '', urgentCount);
    showText(otherHeading, urgentEntries.length > 0 && (emptyShown || otherEntries.length > 0)
      && translate(filtered ? 'inbox.matches' : 'list.otherNotes'));
    otherList.renderItems(selectRows(otherEntries),
      emptyShown && emptyText,
      page.next_before ? Infinity : otherEntries.length);
  }

  const fileImport = createImportControls();
  const element = createElement('section.stack',
    createRow([createElement('h2', translate('tab.inbox')), unreadTotal], fileImport.button), fileImport.alert,
    filters.element, progress, urgentSection, otherHeading, otherList.element);
  return { element, refresh };
}
