import { hasFailed } from '../outbox/delivery.js';
import { callApi, callIfPresent, isKeyConflict, isUnanswered } from '../platform/api.js';
import { createRandomId, encodeBase64 } from '../platform/bytes.js';
import { formatBytes } from '../text/format.js';
import { isBlank } from '../text/search.js';
import { translate } from '../text/translate.js';

const MAX_BODY_BYTES = 65536;
const FIRST_SERVER_ERROR_STATUS = 500;
const INSUFFICIENT_STORAGE = 507;
const MESSAGE_ID = /[0-9a-f]{16}/;

/** Returns whether the note is certainly not saved by a send that failed with `error`. */
const isRefusal = (error) => !error.noteSaved && !isUnanswered(error)
  && (error.status < FIRST_SERVER_ERROR_STATUS || error.status === INSUFFICIENT_STORAGE);

/** Returns the body of POST /v1/messages, or throws an Error that tells the user what to change. */
function encodeNote({ text, author, urgent, destination, reply, copied }, photos) {
  const bytes = new TextEncoder().encode(text.trim());
  if (!destination) {
    throw new Error(translate('compose.noRecipient'));
  }
  if (isBlank(text) && photos.length === 0) {
    throw new Error(translate('compose.blank'));
  }
  if (bytes.length > MAX_BODY_BYTES) {
    throw new Error(translate('compose.tooLong', { size: formatBytes(MAX_BODY_BYTES) }));
  }
  return {
    destination,
    body_base64: encodeBase64(bytes),
    priority: urgent ? 'urgent' : 'routine',
    content_type: 'text/plain; charset=utf-8',
    author,
    in_reply_to: reply?.messageId,
    copy_to: copied ? reply?.copyAddress : undefined,
    attachments: photos.map((base64, index) =>
      ({ name: `photo-${index + 1}.jpg`, content_type: 'image/jpeg', body_base64: base64 })),
  };
}

/**
 * Resolves with the note that has the idempotency `key`, and with whether that note `differs` from `body`. A repeated
 * send answers as the first did, so only a second call tells the note's state.
 */
async function postNote(key, body) {
  const { messageId, differs } = await callApi('messages', { method: 'POST', headers: { 'Idempotency-Key': key }, body }).then(
    (saved) => ({ messageId: saved.message_id, differs: false }),
    (error) => (isKeyConflict(error)
      ? { messageId: MESSAGE_ID.exec(error.request.response.detail)[0], differs: true }
      : Promise.reject(error)));
  const note = await callIfPresent(`messages/${messageId}`)
    .catch((error) => Promise.reject(Object.assign(error, { noteSaved: true })));
  return { note: note ?? { deleted: true, destination_name: body.destination }, differs };
}

/** Returns why the draft is not on its way as `note`, or false if it is. */
function describeEarlierNote({ note, differs }) {
  const name = note.destination_name;
  const state = (note.deleted && translate('absence.title.deleted')) || (note.retracted_by && translate('retracted.badge'))
    || ((note.state === 'cancelled' || hasFailed(note)) && translate(`delivery.state.${note.state}`));
  return state ? translate('compose.ended', { name, state }) : differs && translate('compose.conflict', { name });
}

/** Saves `draft` as a note and clears it. Resolves with the note's message id. */
export async function sendDraft(draft) {
  const body = encodeNote(draft.content, draft.getPhotos());
  const { key, attempted } = draft.content;
  draft.updateContent({ attempted: true });
  draft.saveRecords();
  let result;
  try {
    result = await postNote(key, body);
  } catch (error) {
    if (!isRefusal(error)) {
      throw new Error(translate('compose.unconfirmed'));
    }
    draft.updateContent({ attempted });
    throw error;
  }
  const notice = describeEarlierNote(result);
  if (notice) {
    draft.updateContent({ key: createRandomId(), attempted: false, notice });
    await draft.saveRecords();
    throw new Error(notice);
  }
  await draft.clearContent({ sent: true });
  return result.note.message_id;
}
