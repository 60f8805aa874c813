// Words what the destination has stated about a note, for its row and its card.
import { formatDay, formatTime, getToday, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createHint, createNotice, createUserText } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';

/** In ascending order: each subsumes those before it. */
export const OUTCOMES = ['accepted', 'did_not_arrive', 'arrived', 'sent_onward', 'completed'];

const TONES = { unseen: 'warning', handled: 'neutral', did_not_arrive: 'danger' };

export const isOutcome = ({ state }) => OUTCOMES.includes(state);

export const isSeen = ({ status }) => Boolean(status) && (status.state === 'seen' || isOutcome(status));

export const isFollowUpDue = (note) => Boolean(note.follow_up_date) && note.follow_up_date <= getToday();

/** Leaves out those of a facility to which the note was sent onward. */
export const listValidOutcomes = ({ status }) =>
  (status?.statements ?? []).filter((statement) => isOutcome(statement) && !statement.replaced_by && !statement.stated_at);

/** Returns [tone, text], or false if `note` has no status. */
export const describeStatusBadge = ({ status }) =>
  Boolean(status) && [TONES[status.state] ?? 'success', translate(`status.state.${status.state}`)];

/** The sender may have acted on the wrong outcome's instructions. */
export const describeCorrectionBadge = ({ status }) =>
  Boolean(status?.statements.some((statement) => statement.replaced_by)) && ['warning', translate('status.corrected')];

function describeStatement(statement) {
  const state = statement.sent_to ? translate('onward.sentTo', { name: statement.sent_to_name }) : translate(`status.state.${statement.state}`);
  return statement.stated_at ? translate('onward.statedAt', { name: statement.stated_at_name, state }) : state;
}

/** Returns [tone, text] for the furthest statement of a facility to which the note was sent onward, unless the status is that. */
export function describeRelayedBadge({ status }) {
  const statement = (status?.statements ?? []).filter((other) => other.stated_at && !other.replaced_by).pop();
  return Boolean(statement) && statement.state !== status.state && [TONES[statement.state] ?? 'success', describeStatement(statement)];
}

export const describeFollowUpBadge = (note) => Boolean(note.follow_up_date)
  && [isFollowUpDue(note) ? 'danger' : 'neutral', translate('status.followUpOn', { date: formatDay(note.follow_up_date) })];

function createStatement(statement, createActions) {
  const wrong = Boolean(statement.replaced_by);
  const followUpKey = statement.followed_up ? 'status.followedUp' : 'status.followUpOn';
  return createElement(`li.statement${wrong ? '.wrong' : ''}`,
    createElement('p.state', describeStatement(statement)),
    createHint(joinParts(wrong && translate('status.wrong'), statement.set_by_name, formatTime(statement.set_at))),
    statement.instructions && createUserText('p.note-body', statement.instructions),
    statement.instructions_erased && createNotice('warning', translate('status.instructionsErased', { name: statement.set_by_name })),
    !wrong && statement.follow_up_date && createElement('p.follow-up', translate(followUpKey, { date: formatDay(statement.follow_up_date) })),
    ...(wrong ? [] : createActions(statement)));
}

/** Lists the statements, the latest facility and state first. `createActions` returns the last children of a valid one. */
export function createStatusHistory(note, createActions) {
  const statements = (note.status?.statements ?? []).filter((statement) => statement.state !== 'handled').reverse();
  const valid = statements.filter((statement) => !statement.replaced_by);
  const ordered = [...valid.filter((statement) => statement.stated_at), ...valid.filter((statement) => !statement.stated_at),
    ...statements.filter((statement) => statement.replaced_by)];
  return ordered.length > 0 && createElement('ul.statements', ...ordered.map((statement) => createStatement(statement, createActions)));
}
