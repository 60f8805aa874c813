import { createNoteRow, describeRow, markOpenRow } from '../note/note-row.js';
import { callApi } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { formatShortTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createRow } from '../ui/controls.js';
import { createElement, showText } from '../ui/dom.js';
import { PagedList } from '../ui/paged-list.js';
import {
  describeReceiptDelays, describeState, describeWarning, hasFailed, isPartlyDelivered, isUnhandled, listDeliveryBadges,
  listOverdueNotes,
} from './delivery.js';
import { createHandoverButton } from './handover.js';
import { OutboxReader } from './outbox-reader.js';
import { isRetractionUnsaved } from './recall.js';
import { describeTakers } from './whereabouts.js';

const PAGE_SIZE = 30;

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
  });
}

/** Lists overdue notes, then all others, newest first. */
export function createOutboxScreen() {
  const createList = (id) => new PagedList({ id, pageSize: PAGE_SIZE, createItem: createNoteRow, onGrow: requestRefresh });
  const reader = new OutboxReader();
  const overdueList = createList('overdue-list');
  const otherList = createList('outbox-list');
  const overdueHeading = createElement('h3.heading.urgent');
  const overdueSection = Object.assign(createElement('div.stack', overdueHeading, overdueList.element), { hidden: true });
  const otherHeading = createElement('h3.heading');
  const handoverButton = Object.assign(createHandoverButton(), { hidden: true });
  const element = createElement('section.stack',
    createRow(createElement('h2', translate('tab.outbox')), handoverButton), overdueSection, otherHeading, otherList.element);

  async function refresh(status) {
    const [roster, overdueNotes, newestNotes, handover] = await Promise.all([
      loadRoster(status), listOverdueNotes(), reader.listNewest(status, otherList.limit + 1), callApi('handover')]);
    const overdueIds = new Set(overdueNotes.map((note) => note.message_id));
    const describeNotes = (notes) => Promise.all(notes.map((note) => describeNote(note, roster)));
    const overdueRows = await describeNotes(overdueNotes.reverse());
    const otherRows = await describeNotes(newestNotes.filter((note) => !overdueIds.has(note.message_id)));

    handoverButton.hidden = handover.urgent_count === 0;
    overdueSection.hidden = overdueRows.length === 0;
    showText(overdueHeading, translate('outbox.overdue', { count: overdueRows.length }));
    overdueList.renderItems(overdueRows, '');
    showText(otherHeading, overdueRows.length > 0 && otherRows.length > 0 && translate('list.otherNotes'));
    otherList.renderItems(otherRows, overdueRows.length === 0 && translate('outbox.empty'),
      newestNotes.length > otherList.limit ? Infinity : otherRows.length);
    markOpenRow(element);
  }

  return { element, refresh };
}
