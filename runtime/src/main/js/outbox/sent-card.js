import { createContent } from '../note/content.js';
import { createDeleteButton } from '../note/deletion.js';
import { getApiPath, isDeleted } from '../note/note-data.js';
import { createExportButton } from '../note/note-file.js';
import { createBadges, createPerson } from '../note/note-row.js';
import { callApi } from '../platform/api.js';
import { isAddressable } from '../platform/roster.js';
import { formatTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createGroup, createHint, createLink, createNotice, createRow } from '../ui/controls.js';
import { createAdvice, describeAdvice } from './advice.js';
import {
  describeReceiptDelays, describeState, describeWarning, hasFailed, isReplaced, listDeliveryBadges,
} from './delivery.js';
import { createHandoverButton } from './handover.js';
import { createRecallButton, createUnsavedRetractionNotice, isRecalled, isRetractionUnsaved } from './recall.js';
import { createResendButtons } from './resend.js';
import { createSentStatusParts } from './sent-status.js';
import { createTakerList } from './whereabouts.js';

const CHANGING_FIELDS = ['age_s', 'min_age_s'];

/** The ids of the sent notes for which the user has asked for a form. */
export const requestedAdditions = new Set();

/** Replaces the figures that change each second by their wording, so that the card is seldom rendered anew. */
export function prepareSentNote(note, roster, status) {
  const prepared = {
    ...note,
    village: roster.byId.get(note.destination)?.village,
    addressable: isAddressable(roster, note.destination),
    retractable: (!isRecalled(note) || Boolean(note.retraction_repeatable)) && !note.retracts
      && !status.revoked && isAddressable(roster, note.destination),
    resendable: (hasFailed(note) || isRecalled(note) || Boolean(note.loss_suspected))
      && !isReplaced(note) && !status.revoked && !note.deleted && 'body_base64' in note,
    warning: !isReplaced(note) && (!note.deleted || note.loss_suspected) && describeWarning(note),
    advice: describeAdvice(note),
    retractionUnsaved: isRetractionUnsaved(note),
  };
  CHANGING_FIELDS.forEach((name) => delete prepared[name]);
  return prepared;
}

function createWarning(note) {
  const setDismissed = (dismissed) => () => callApi(getApiPath(note), { method: 'PATCH', body: { dismissed } });
  return note.dismissed
    ? [createRow(createHint(translate('warning.dismissed')),
      createActionButton('button.undo', translate('action.undo'), setDismissed(false)))]
    : [createNotice('danger', note.warning),
      createActionButton('button.dismiss', translate('warning.dismiss'), setDismissed(true))];
}

/** Returns the parts of a sent note's card. */
export function createSentParts(note) {
  const deleted = isDeleted(note);
  return {
    header: [
      createPerson('h3', translate('note.to', { name: note.destination_name }), note.village),
      createHint(joinParts(formatTime(note.saved_at), describeState(note))),
      createBadges(listDeliveryBadges(note)),
    ],
    body: [
      ...(note.retractionUnsaved ? createUnsavedRetractionNotice(note) : []),
      ...(note.warning ? createWarning(note) : []),
      createAdvice(note.advice),
      ...createSentStatusParts(note),
      ...(deleted ? [createNotice('neutral', translate('absence.title.deleted'))] : createContent(note)),
      note.addable && createActionButton('button.add-to-note', translate('compose.add'), () => {
        requestedAdditions.add(note.message_id);
      }),
      createTakerList(note),
      createHint(describeReceiptDelays(note)),
      note.state === 'saved' && !isRecalled(note)
        && createGroup(note.priority === 'urgent' && createHandoverButton(), createExportButton(note)),
      createHint(!note.loss_suspected && translate(`delivery.replication.${note.replication}`)),
      createHint(note.state === 'saved' && note.age_uncertain && translate('delivery.ageWarning')),
      note.resent_as && createLink('a.resent', `#outbox/${note.resent_as}`, translate('resend.open')),
      note.corrected_by && createLink('a.corrected', `#outbox/${note.corrected_by}`, translate('resend.open')),
      note.resendable && createResendButtons(note),
    ],
    actions: (!deleted || Boolean(note.warning)) && createGroup(
      !deleted && createRecallButton(note),
      note.state !== 'saved' && createDeleteButton(note, translate('delete.sent', { name: note.destination_name }))),
  };
}
