// The buttons with which a nurse tells a referral's sender what became of the patient.
import { getChangePath } from '../note/note-data.js';
import { isOnwardUpdate } from '../note/origin.js';
import { createStatusHistory, isOutcome, listValidOutcomes, OUTCOMES } from '../note/status.js';
import { callApi } from '../platform/api.js';
import { getToday } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createAlert, createButton, createField, createGroup, createHint, createRow, createUserText } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { showOnwardDialog, WITHOUT_NOTE } from './onward-dialog.js';

const BUTTON_ORDER = ['accepted', 'arrived', 'did_not_arrive', 'sent_onward', 'completed'];
const MAX_INSTRUCTIONS_LENGTH = 1000;
const FOLLOW_UP_DAY_COUNTS = [3, 7, 14];

/** By message id: the fields of a dialog that the lock has closed. They are patient data, so they are not stored. */
const unsavedFields = new Map();

export const postStatus = (entry, body) => callApi(getChangePath(entry, '/status'), { method: 'POST', body });

const listIds = (statements) => statements.map((statement) => statement.status_id);

/** Returns the valid outcomes that `state` would have to correct. */
const listSubsuming = (entry, state) =>
  listValidOutcomes(entry).filter((statement) => OUTCOMES.indexOf(statement.state) >= OUTCOMES.indexOf(state));

/** Asks again, with the same fields, until they are saved or the user gives up. */
async function completeReferral(entry) {
  const replaced = listSubsuming(entry, 'completed');
  const earlier = unsavedFields.get(entry.message_id) ?? replaced[replaced.length - 1];
  const instructions = setAttributes(createUserText('textarea#instructions', earlier?.instructions),
    { rows: 3, autocomplete: 'off', maxlength: MAX_INSTRUCTIONS_LENGTH });
  const date = setAttributes(createElement('input#follow-up-date'), { type: 'date', min: getToday(), value: earlier?.follow_up_date });
  const alert = createAlert('outcome-error');
  const fields = [
    alert,
    createField(translate('status.instructions'), instructions),
    createField(translate('status.followUpDate'), date),
    createElement('div.group.follow-up-days', ...FOLLOW_UP_DAY_COUNTS.map((count) =>
      createButton(`button#follow-up-${count}.toggle`, translate('status.inDays', { count }), () => Object.assign(date, { value: getToday(count) })))),
  ];
  const explanation = translate('status.completeExplanation', { name: entry.sender_name });
  for (;;) {
    const confirmed = await askConfirmation(translate('status.action.completed'), explanation, translate('status.save'), 'primary', { fields });
    const body = { instructions: instructions.value, follow_up_date: date.value || undefined };
    unsavedFields.set(entry.message_id, body);
    if (!confirmed) {
      break;
    } else if (date.value && date.value < getToday() && date.value !== replaced[replaced.length - 1]?.follow_up_date) {
      showText(alert, translate('status.pastDate'));
    } else {
      try {
        await postStatus(entry, { ...body, state: 'completed', replaces: listIds(replaced) });
        break;
      } catch (error) {
        if (error.request?.response?.code === 'status_conflict') {
          throw error;
        }
        showText(alert, error.message);
      }
    }
  }
  if (!document.body.classList.contains('no-access')) {
    unsavedFields.delete(entry.message_id);
  }
}

/** An outcome before the present one would change nothing, so it corrects that. */
async function setOutcome(entry, state) {
  const replaced = listSubsuming(entry, state).filter((statement) => statement.state !== state);
  const names = { old: translate(`status.state.${listValidOutcomes(entry).pop()?.state}`), new: translate(`status.state.${state}`) };
  const existing = listValidOutcomes(entry).find((statement) => statement.state === state);
  if (replaced.length === 0
    || await askConfirmation(translate('status.correctQuestion'), translate('status.correctExplanation', names), translate('status.correct'))) {
    await postStatus(entry, { state, instructions: existing?.instructions, follow_up_date: existing?.follow_up_date, replaces: listIds(replaced) });
  }
}

async function chooseOutcome(entry, state) {
  if (state === 'completed') {
    await completeReferral(entry);
  } else if (state !== 'sent_onward' || await showOnwardDialog(entry) === WITHOUT_NOTE) {
    await setOutcome(entry, state);
  }
}

function createOutcomeButton(entry, state) {
  const button = createActionButton(`button.toggle.outcome-${state}`, translate(`status.action.${state}`), () => chooseOutcome(entry, state));
  return setAttributes(button, { 'aria-pressed': String(listValidOutcomes(entry).pop()?.state === state) });
}

function createStatementActions(entry, statement) {
  const delivery = translate(statement.delivered ? 'status.delivered' : 'status.undelivered', { name: entry.sender_name });
  // The other facility corrects its own statement, and retracting an onward note corrects the one that names it.
  const undoable = !statement.stated_at && !statement.sent_to;
  return isOutcome(statement) ? [createRow(createHint(delivery), undoable && createActionButton('button.plain.undo-outcome', translate('action.undo'),
    () => postStatus(entry, { state: 'seen', replaces: [statement.status_id] })))] : [];
}

/** Returns the outcome buttons and the statements of a readable note. Only a referral shows its buttons unasked. */
export function createOutcomeParts(entry) {
  const history = createStatusHistory(entry, (statement) => createStatementActions(entry, statement));
  if (entry.retracts || entry.own || entry.corrected_by || entry.retracted_by || entry.kind !== 'message' || isOnwardUpdate(entry)) {
    return [history];
  }
  const buttons = createGroup(...BUTTON_ORDER.map((state) => createOutcomeButton(entry, state)));
  const heading = translate('status.heading');
  const isReferral = listValidOutcomes(entry).length > 0 || Boolean(entry.form || entry.origin)
    || (entry.priority === 'urgent' && !entry.answersShownNote);
  return [
    isReferral
      ? createElement('div.outcomes.stack', createElement('h4.heading', heading), buttons)
      : !entry.answersShownNote && createElement('details.outcomes', createElement('summary', heading), buttons),
    history,
  ];
}
