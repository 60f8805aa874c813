import { createContent } from '../note/content.js';
import { createDeleteButton } from '../note/deletion.js';
import { getChangePath, isDeleted } from '../note/note-data.js';
import { createBadges, createPerson } from '../note/note-row.js';
import { createRetractionNotices } from '../note/retraction.js';
import { callApi, callIfPresent } from '../platform/api.js';
import { formatDuration, formatTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createGroup, createHint, createLink, createNotice } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';
import { createAcceptRetractionButton, createBulkButton, createDisputeButtons, createRejectButton } from './decisions.js';
import { describeAbsence, describeSetAside, listEntryBadges, listEntryWarnings } from './entry-text.js';
import { createOutcomeParts } from './outcomes.js';
import { setMarks } from './search.js';

const MIN_SHOWN_DELAY_S = 600;

function describeArrival(entry) {
  return joinParts(
    entry.reply_to_name && translate('entry.onBehalf', { name: entry.reply_to_name }),
    entry.facilityName && translate('note.to', { name: entry.facilityName }),
    translate('entry.received', { time: formatTime(entry.received_at) }),
    entry.delay_s >= MIN_SHOWN_DELAY_S
      && translate('entry.written', { time: formatTime(entry.sent_at), delay: formatDuration(entry.delay_s) }),
    entry.forwarded && translate('entry.forwarded'));
}

/** Accepting a quarantined or set-aside entry may append it to the inbox again. */
function createAcceptButton(entry, label) {
  if (entry.accepted_as) {
    return createLink('a.accepted', `#inbox/${entry.accepted_as}`, translate('entry.accepted'));
  }
  return createActionButton('button.accept', label, async () => {
    const path = `${getChangePath(entry, '/accept')}&retry=${entry.kind !== 'quarantined' && !entry.undecided}`;
    location.hash = `inbox/${(await callApi(path, { method: 'POST' })).index}`;
  });
}

function createActions(entry, hasText) {
  const markUnread = async () => {
    await setMarks(entry, { read: false });
    location.hash = 'inbox';
  };
  return createGroup(
    createActionButton('button.plain.mark-unread', translate('entry.markUnread'), markUnread),
    hasText && createActionButton('button.plain.mark-answered',
      translate(entry.answered ? 'entry.markUnanswered' : 'entry.markAnswered'),
      () => setMarks(entry, { answered: !entry.answered })),
    hasText && createDeleteButton(entry, translate(entry.facilityName ? 'delete.facility' : 'delete.received',
      { name: entry.sender_name, facility: entry.facilityName })));
}

/** Returns the warning of an entry on which a records system keeps failing, and the button that sets it aside. */
const createFailureParts = (entry) => (entry.failing ? [
  createNotice('warning', translate('entry.failingWarning', { reason: entry.failing.reason, name: entry.sender_name })),
  createActionButton('button.skip', translate('entry.skip'),
    () => setMarks(entry, { set_aside: { reason: translate('entry.skipReason', { reason: entry.failing.reason }) } })),
] : []);

function createAbsenceBody(entry, absence) {
  const missing = !isDeleted(entry) && !entry.replaced_by;
  return [
    createNotice(entry.kind === 'gap' ? 'warning' : 'neutral', absence.title),
    entry.replaced_by ? createLink('a', `#inbox/${entry.replaced_by}`, translate('absence.replaced')) : createHint(absence.explanation),
    entry.set_aside && createNotice('warning', describeSetAside(entry)),
    missing && (entry.set_aside || entry.accepted_as) && createAcceptButton(entry, translate('entry.forwardAgain')),
    ...createFailureParts(entry),
    ...(entry.undecided ? [createAcceptButton(entry, translate('entry.accept')), createRejectButton(entry)] : []),
  ];
}

function createCorrectionButton(selector, messageId, query = '') {
  return createActionButton(selector, translate('entry.openCorrection'), async () => {
    const correction = await callIfPresent(`inbox/messages/${messageId}${query}`);
    if (!correction) {
      throw new Error(translate('entry.correctionDeleted'));
    }
    location.hash = `inbox/${correction.index}`;
  });
}

/** Puts the content of a corrected note behind a link to its correction. */
function createReplacedContent(entry) {
  return [
    createNotice('danger', translate('entry.replacedWarning')),
    createCorrectionButton('button.primary.open-correction', entry.corrected_by),
    createElement('details.replaced', createElement('summary', translate('entry.showReplaced')), ...createContent(entry)),
  ];
}

/** Returns the parts of a received note's card. */
export function createReceivedParts(entry) {
  const absence = describeAbsence(entry);
  // A disputed retraction is decided on the card of its note, unless that is missing or deleted.
  const disputed = entry.disputed_by || (entry.kind === 'quarantined' && entry.retracts && !entry.rejected && !entry.retractsShownNote);
  const quarantined = entry.kind === 'quarantined' && !entry.retracts;
  const undecided = quarantined && !entry.accepted_as && !entry.rejected;
  return {
    header: [
      createPerson('h3', entry.sender_name, entry.sender_village),
      createHint(describeArrival(entry)),
      createBadges(listEntryBadges(entry)),
    ],
    body: absence
      ? createAbsenceBody(entry, absence)
      : [
        quarantined && !entry.accepted_as && createNotice('danger', translate(entry.rejected ? 'entry.rejectedWarning' : 'entry.quarantineWarning')),
        ...createRetractionNotices(entry),
        entry.disputed_correction && createNotice('danger', translate('dispute.correction', { name: entry.sender_name })),
        entry.disputed_correction && createCorrectionButton('button.open-disputed-correction', entry.disputed_correction, '?deleted=true'),
        ...listEntryWarnings(entry).map((warning) => createNotice('warning', warning)),
        ...(entry.corrected_by ? createReplacedContent(entry) : createContent(entry)),
        ...(disputed ? createDisputeButtons(entry) : []),
        entry.rejected_retraction && !entry.rejected && createAcceptRetractionButton(entry),
        (quarantined || (entry.set_aside && entry.kind === 'message'))
          && createAcceptButton(entry, translate(quarantined ? 'entry.accept' : 'entry.forwardAgain')),
        ...createFailureParts(entry),
        undecided && createRejectButton(entry),
        undecided && createBulkButton(entry, 'acceptNotes'),
        ...createOutcomeParts(entry),
      ],
    actions: !isDeleted(entry) && createActions(entry, !absence),
  };
}
