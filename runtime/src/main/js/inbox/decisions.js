// A person's decisions on what a revoked phone wrote.
import { getChangePath } from '../note/note-data.js';
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createNotice } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { showConfirmation } from '../ui/toast.js';
import { searchInbox } from './search.js';

const BULK_ACTIONS = {
  acceptNotes: {
    path: 'inbox/accept-notes',
    matches: (entry) => entry.kind === 'quarantined' && !entry.retracts,
    keys: { action: 'acceptNotes.action', question: 'acceptNotes.question', explanation: 'acceptNotes.explanation' },
  },
  rejectRetractions: {
    path: 'inbox/reject-retractions',
    matches: (entry) => entry.disputed_by,
    keys: { action: 'rejectRetractions.action', question: 'rejectRetractions.question', explanation: 'rejectRetractions.explanation' },
  },
};

/** Creates the button that applies `actionName` to each undecided note of the sender of `entry`. */
export function createBulkButton(entry, actionName) {
  const { path, matches, keys } = BULK_ACTIONS[actionName];
  const name = entry.sender_name;
  return createActionButton(`button.plain.bulk.${actionName}`, translate(keys.action, { name }), async () => {
    const entries = (await searchInbox({ undecided: true, sender: entry.sender }, Infinity)).entries.filter(matches);
    const count = entries.length;
    if (count > 0 && await askConfirmation(translate(keys.question, { count }),
      translate(keys.explanation, { name }), translate('decision.confirm'), 'primary')) {
      // A note that arrives while the dialog is open stays undecided.
      await callApi(path, { method: 'POST', body: { sender: entry.sender, last_index: entries[0].index } });
      showConfirmation(translate('decision.saved'));
    }
  });
}

const postDecision = (entry, suffix) => callApi(getChangePath(entry, suffix), { method: 'POST' });

export const createRejectButton = (entry) =>
  createActionButton('button.reject', translate('entry.reject'), () => postDecision(entry, '/reject'));

/** Resolves with the indexes of the notes about which a colleague has reversed the decision that this device showed. */
export const listOverturnedIndexes = async () => (await callApi('inbox/overturned')).entries.map((entry) => entry.index);

export const createOverturnedParts = (entry) => (entry.overturned ? [
  createNotice('danger', translate('overturned.notice')),
  createActionButton('button.dismiss-overturned', translate('overturned.dismiss'), () => postDecision(entry, '/dismiss-overturned')),
] : []);

export const createAcceptRetractionButton = (entry) => createActionButton('button.accept-retraction', translate('dispute.accept'),
  async () => await askConfirmation(translate('dispute.acceptQuestion'),
    translate('dispute.acceptExplanation', { name: entry.sender_name }), translate('decision.confirm'))
    && postDecision(entry, '/accept-retraction'));

/** Returns the buttons of a disputed retraction, or of its note. */
export function createDisputeButtons(entry) {
  return [
    createActionButton('button.reject-retraction', translate('dispute.reject'), () => postDecision(entry, '/reject-retraction')),
    createAcceptRetractionButton(entry),
    entry.disputed_by && createBulkButton(entry, 'rejectRetractions'),
  ];
}
