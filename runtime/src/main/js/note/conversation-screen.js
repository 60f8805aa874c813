import { Composer } from '../compose/composer.js';
import { getReplyDraftName, resolveDraftName } from '../compose/draft.js';
import { createOverturnedParts, listOverturnedIndexes } from '../inbox/decisions.js';
import { createReceivedParts } from '../inbox/received-card.js';
import { createSentParts, prepareSentNote, requestedAdditions } from '../outbox/sent-card.js';
import { callApi, callIfPresent } from '../platform/api.js';
import { isAddressable, loadRoster } from '../platform/roster.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { createNotice, createUserText } from '../ui/controls.js';
import { showDialogWarning } from '../ui/dialog.js';
import { createElement, getElement, renderList, revealElement, showText } from '../ui/dom.js';
import { isAttended } from '../ui/visibility.js';
import { closeViewer } from './attachment.js';
import { describeInvalidations, findInvalidation } from './invalidation.js';
import { createMemberParts } from './member-card.js';
import { expireCachedNotes, getApiPath, getFragment, isDeleted, loadForm, summarizeNote } from './note-data.js';
import { countAwaitedAttachments, createOriginNotices, isOnwardUpdate } from './origin.js';
import { ReadMarker } from './read-marker.js';
import { findRetractionId } from './retraction.js';
import { createToolbar } from './toolbar.js';

/** Leaves room for the toolbar and the end of the preceding note. */
const OPENED_CARD_TOP_PX = 220;
const PART_FACTORIES = { in: createReceivedParts, out: createSentParts, member: createMemberParts };

/** Resolves with the conversation of the note at `address`, oldest first; empty if there is no such note. */
async function loadConversation(address) {
  const found = await callIfPresent(getApiPath(address));
  if (!found) {
    return [];
  }
  const opened = { ...found, direction: address.direction };
  const conversation = opened.message_id && await callIfPresent(`conversations/${opened.message_id}`);
  // A member's note to her own facility is in her inbox and her outbox, but has one direction here.
  const notes = (conversation?.entries ?? []).map((note) => (note.message_id === opened.message_id ? opened : note));
  if (!notes.includes(opened)) {
    // A conversation omits a deleted note, and keeps its replies.
    const replyPosition = notes.findIndex((note) => note.in_reply_to === opened.message_id);
    notes.splice(replyPosition < 0 ? notes.length : replyPosition, 0, opened);
  }
  return Array.from(new Set(notes));
}

const isOwnReply = (reply, note) => note.direction === 'in' && reply.direction === 'out' && !isDeleted(reply)
  && reply.in_reply_to === note.message_id;

/** Returns who else should get a reply to `note`, in the conversation of a referral that was sent onward to this device. */
function findCopyAddress(note, notes, roster, status) {
  const referral = note.direction === 'in' && notes.find((other) => other.direction === 'in' && other.origin);
  const address = referral && (note.sender === referral.origin.sender ? referral.reply_to ?? referral.sender : referral.origin.sender);
  return address && isAddressable(roster, address) && ![status.device_id, note.reply_to ?? note.sender].includes(address) ? address : undefined;
}

/** Adds to each note what its card needs from the roster, its form and the note that it replies to. */
async function prepareNotes(notes, roster, status) {
  const forms = await Promise.all(notes.map(loadForm));
  const overturnedIndexes = await listOverturnedIndexes();
  const summaries = new Map(notes.map((note, position) => [note.message_id, summarizeNote(note, forms[position])]));
  return notes.map((note, position) => ({
    ...(note.direction === 'out' ? prepareSentNote(note, roster, status) : note),
    facilityName: note.direction === 'in' && note.destination !== status.device_id && note.destination_name,
    form: forms[position],
    overturned: note.direction === 'in' && overturnedIndexes.includes(note.index),
    own: note.direction === 'in' && roster.byId.get(note.sender)?.device_id === status.device_id,
    answersShownNote: notes.some((other) => other.message_id === note.in_reply_to),
    ownReplyIds: notes.filter((other) => isOwnReply(other, note)).map((reply) => reply.message_id),
    retracted_by: findRetractionId(note, notes),
    retractsShownNote: notes.some((other) => other.message_id === note.retracts && !isDeleted(other)),
    summary: summaries.get(note.message_id),
    awaitedCount: countAwaitedAttachments(note, notes),
    copyAddress: findCopyAddress(note, notes, roster, status),
    quote: note.in_reply_to && !note.origin && (summaries.get(note.in_reply_to) || translate('note.unknownOriginal')),
  }));
}

function createCard(note) {
  const { header, body, actions } = PART_FACTORIES[note.direction](note);
  return createElement(`li.card.stack.${note.direction}${note.priority === 'urgent' ? '.urgent' : ''}`,
    createElement('div.card-header', ...header),
    ...createOverturnedParts(note),
    ...createOriginNotices(note),
    note.author && !note.origin && createNotice('neutral.author', translate(note.direction === 'out' ? 'author.sent' : 'author.received',
      { author: note.author, name: note.sender_name })),
    note.quote && createUserText('p.quote', translate('note.inReplyTo', { summary: note.quote })),
    ...body,
    actions && createElement('div.card-actions', actions));
}

/**
 * Returns the note that an empty form for `current` should answer: the latest unanswered one from `current` on, urgent
 * ones first. The user opened `current` instead of the notes of `initialNames`, so only an urgent one of those counts,
 * once `current` is answered. A routine note never takes the form of an urgent one.
 */
function selectFollowUp(answerable, current, initialNames) {
  const candidates = answerable.slice(answerable.indexOf(current)).filter((note) =>
    note.kind === 'message' && !note.answered && !note.retracts && !note.retracted_by && !note.corrected_by && !isOnwardUpdate(note)
    && (note.priority === 'urgent' || current.priority !== 'urgent')
    && (note === current || (current.answered && note.priority === 'urgent') || !initialNames.includes(getReplyDraftName(note))));
  return candidates.filter((note) => note.priority === 'urgent').pop() ?? candidates.pop() ?? current;
}

/** Prefers a note with an unfinished reply, then the `opened` note or its follow-up, then the latest. */
function selectAnsweredNote(answerable, opened, draftKeys, initialNames) {
  const drafted = answerable.filter((note) => draftKeys.includes(resolveDraftName(getReplyDraftName(note))));
  const candidates = drafted.length > 0 ? drafted : answerable;
  const selected = candidates.includes(opened) ? opened : candidates[candidates.length - 1];
  return drafted.length > 0 ? selected : selectFollowUp(answerable, selected, initialNames);
}

function createReplyComposer(entry) {
  const sent = entry.direction === 'out';
  const hasId = sent || entry.kind === 'message';
  return new Composer(resolveDraftName(getReplyDraftName(entry)), requestRefresh, {
    destination: sent ? entry.destination : entry.reply_to ?? entry.sender,
    urgent: entry.priority === 'urgent',
    reply: { messageId: hasId ? entry.message_id : undefined, addition: sent || undefined, copyAddress: entry.copyAddress },
    copied: true,
  }, entry.summary);
}

/** Shows the note `id` of the inbox or outbox within its conversation, and a form for the reply. */
export function createConversationScreen(tabName, id) {
  const address = tabName === 'inbox' ? { direction: 'in', index: id } : { direction: 'out', message_id: id };
  const heading = createElement('h2');
  const list = createElement('ul#conversation.stack');
  const content = createElement('div.stack', list);
  const toolbar = createToolbar(tabName);
  const element = createElement('section', toolbar, heading, content);
  const readMarker = new ReadMarker(content, list, toolbar);
  const retractionBanner = getElement('retraction-banner');
  let composer = null;
  let answeredName = '';
  let initialNames = null;
  let statesById = new Map();
  let presentCount = 0;

  /** A card's own warning may be scrolled away, or under the photo viewer or another dialog. */
  function showInvalidations(notes) {
    const present = notes.filter((note) => !isDeleted(note));
    const previousStates = statesById;
    const getState = (note) => (note.retracted_by ? 'retracted' : findInvalidation(note));
    statesById = new Map(present.map((note) => [note.message_id, getState(note)]));
    const changed = present.filter((note) =>
      getState(note) && previousStates.has(note.message_id) && previousStates.get(note.message_id) !== getState(note));
    showText(retractionBanner, describeInvalidations(present));
    if (changed.length > 0 || present.length < presentCount) {
      closeViewer();
    }
    showDialogWarning(describeInvalidations(changed));
    presentCount = present.length;
  }

  function removeComposer() {
    composer.dispose();
    composer.element.remove();
    composer = null;
  }

  /** Binds the form to one of the `answerable` notes, unless the user has started a reply. */
  function updateComposer(answerable, opened, draftKeys) {
    const current = answerable.find((note) => getReplyDraftName(note) === answeredName);
    const followUp = current && composer?.isUnchanged() && selectFollowUp(answerable, current, initialNames);
    if (current ? followUp && followUp !== current : composer?.draft.isEmpty()) {
      removeComposer();
    }
    if (answerable.length > 0 && !composer) {
      const answered = followUp || selectAnsweredNote(answerable, opened, draftKeys, initialNames);
      answeredName = getReplyDraftName(answered);
      composer = createReplyComposer(answered);
      content.append(composer.element);
      if (answered.direction === 'out') {
        revealElement(composer.element);
      }
    }
  }

  /** Returns the received notes that take a reply. Without any, the user can add to the sent note that she has `opened`. */
  function listAnswerable(notes, opened, roster, status, draftKeys) {
    const received = notes.filter((note) => note.direction === 'in' && !isDeleted(note) && !note.own
      && !status.revoked && isAddressable(roster, note.reply_to ?? note.sender));
    if (opened?.direction !== 'out' || !opened.retractable || opened.retracted_by || isDeleted(opened)) {
      return received;
    }
    const name = getReplyDraftName(opened);
    const requested = requestedAdditions.has(opened.message_id) || draftKeys.includes(resolveDraftName(name))
      || (Boolean(composer) && answeredName === name);
    requestedAdditions.delete(opened.message_id);
    opened.addable = !requested && received.length === 0;
    return requested ? [opened, ...received] : received;
  }

  async function refresh(status) {
    const conversation = await loadConversation(address);
    const roster = await loadRoster(status, conversation.map((note) => note.sender));
    const notes = await prepareNotes(conversation, roster, status);
    // The answered note was deleted, or a restore has given this screen's index to another.
    if (composer && !notes.some((note) => getReplyDraftName(note) === answeredName)) {
      expireCachedNotes(await callApi('status'));
      await composer.refresh(status);
      removeComposer();
    }
    const draftKeys = composer ? [] : (await callApi('drafts')).keys;
    if (!element.isConnected) {
      return;
    }
    const openedPosition = notes.findIndex((note) => getFragment(note) === getFragment(address));
    const answerable = listAnswerable(notes, notes[openedPosition], roster, status, draftKeys);
    const firstRendering = initialNames === null;
    initialNames ??= notes.map(getReplyDraftName);
    showText(heading, translate(notes.length > 0 ? 'note.heading' : 'note.notFound', { count: notes.length }));
    heading.className = notes.length > 0 ? 'screen-reader-only' : '';
    renderList(list, notes, createCard);
    readMarker.notes = notes;

    showInvalidations(notes);
    const focusedComposer = composer?.textArea === document.activeElement && composer;
    updateComposer(answerable, notes[openedPosition], draftKeys);
    if (firstRendering && notes.length > 0) {
      element.parentElement.scrollTop = list.children[openedPosition].offsetTop - OPENED_CARD_TOP_PX;
      if (isAttended()) {
        readMarker.markNote(notes[openedPosition]);
        readMarker.markVisibleNotes();
      }
    } else {
      await readMarker.retryMarks();
    }
    await composer?.refresh(status);
    if (focusedComposer && focusedComposer !== composer) {
      composer?.textArea.focus();
    }
  }

  function dispose() {
    composer?.dispose();
    showText(retractionBanner, '');
  }

  return { element, refresh, dispose };
}
