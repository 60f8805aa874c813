import { callApi } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { formatPerson, joinParts } from '../text/format.js';
import { compareNames, createSearch, isBlank } from '../text/search.js';
import { translate } from '../text/translate.js';
import { createBadge, createButton, createField, createHint, createRow, createSearchInput } from '../ui/controls.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';

const PAGE_SIZE = 6;
const RECENT_NOTE_COUNT = 30;
const MAX_USUAL_COUNT = 3;

const searchesByRoster = new WeakMap();

const isFacility = (entry) => entry.kind === 'facility';

/** Returns the addresses that can get a note: facilities first, and within each kind the own village. */
function listRecipients(roster, status) {
  const getRank = (entry) => (isFacility(entry) ? 0 : 2) + (entry.village === status.village ? 0 : 1);
  return roster.devices
    .filter((entry) => !entry.revoked && entry.device_id !== status.device_id && roster.byId.get(entry.device_id) === entry)
    .sort((first, second) => getRank(first) - getRank(second) || compareNames(first.name, second.name));
}

/** Resolves with the addresses to which this device has lately sent the most notes, replies apart. */
async function listUsualRecipients(roster, status) {
  const { messages } = await callApi(`messages?after=${Math.max(0, status.queues.outbox_count - RECENT_NOTE_COUNT)}`);
  const recipients = messages.filter((note) => !note.retracted_by && note.state !== 'cancelled' && (!note.in_reply_to || note.origin))
    .map((note) => roster.byId.get(note.destination)).filter((entry) => entry && !entry.revoked).reverse();
  const countNotes = (entry) => recipients.filter((other) => other === entry).length;
  return Array.from(new Set(recipients)).sort((first, second) => countNotes(second) - countNotes(first)).slice(0, MAX_USUAL_COUNT);
}

/** A search of the roster. Before anything is typed, it offers the usual recipients, and then the facilities. */
export class RecipientPicker {
  /** `onChange` gets the id that the user picked, or '' once she edits the search. `excludedIds` are not offered. */
  constructor(onChange, excludedIds = []) {
    this.excludedIds = excludedIds;
    this.usualRecipients = [];
    this.onChange = onChange;
    this.selectedId = '';
    this.roster = null;
    this.searchRecipients = createSearch([]);
    this.input = createSearchInput('recipient', translate('picker.search'), () => {
      this.matches.resetLimit();
      this.pickRecipient('');
    });
    this.matches = new PagedList({
      id: 'recipient-matches',
      pageSize: PAGE_SIZE,
      createItem: (entry) => this.createMatch(entry),
      onGrow: () => this.renderMatches(),
    });
    this.countHint = setAttributes(createElement('p.hint'), { role: 'status', hidden: '' });
    this.element = createElement('div#picker.stack',
      createField(translate('picker.label'), setAttributes(this.input, { 'aria-label': false })),
      this.countHint, this.matches.element);
  }

  async refresh(status) {
    const roster = await loadRoster(status);
    if (!searchesByRoster.has(roster)) {
      searchesByRoster.set(roster,
        createSearch(listRecipients(roster, status), (entry) => `${entry.name} ${entry.village} ${entry.device_id}`));
    }
    if (roster !== this.roster) {
      this.usualRecipients = await listUsualRecipients(roster, status);
      this.roster = roster;
      this.searchRecipients = searchesByRoster.get(roster);
      this.showSelection(this.selectedId, this.input.value);
    }
  }

  /** Shows the recipient `id`, or the matches of `query` if there is none. */
  showSelection(id, query) {
    const entry = this.roster?.byId.get(id);
    const text = entry ? formatPerson(entry.name, entry.village) : query;
    this.selectedId = id;
    if (this.input.value !== text) {
      this.input.value = text;
    }
    this.renderMatches();
  }

  pickRecipient(id) {
    this.showSelection(id, this.input.value);
    this.onChange(id);
  }

  renderMatches() {
    const query = this.input.value;
    const found = this.selectedId ? [] : this.searchRecipients(query).filter((entry) => !this.excludedIds.includes(entry.device_id));
    const usual = this.usualRecipients.filter((entry) => found.includes(entry));
    const matches = [...usual, ...found.filter((entry) => !usual.includes(entry) && (isFacility(entry) || !isBlank(query)))];
    this.matches.element.hidden = this.selectedId !== '' || (isBlank(query) && matches.length === 0);
    showText(this.countHint, matches.length > PAGE_SIZE && translate('picker.matchCount', { count: matches.length }));
    this.matches.renderItems(matches, translate('picker.noMatch'));
  }

  createMatch(entry) {
    const detail = isFacility(entry) ? translate('picker.members', { count: entry.members.length }) : entry.device_id;
    const content = createRow(
      [createElement('bdi.name', entry.name), createHint(joinParts(entry.village, detail))],
      isFacility(entry) && createBadge('success', translate('picker.facility')));
    return createElement('li', createButton('button.option', content, () => this.pickRecipient(entry.device_id)));
  }
}
