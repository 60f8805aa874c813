// The device leaves an empty record for each unsent reply that it erases with its note.
import { callApi } from '../platform/api.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createNotice } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';

const KEY_PREFIX = 'erased.';

/** Deletes the record of the erased reply to `messageId`. It has no content, so `sent` skips the slow erasure. */
export const dismissErasedReply = (messageId) => callApi(`drafts/${KEY_PREFIX}${messageId}?sent=true`, { method: 'DELETE' });

/** Creates the notice of erased replies, which is hidden unless `renderNotice` gets the key of such a record. */
export function createErasedReplyNotice() {
  let messageIds = [];
  const element = createElement('div#erased-replies.stack',
    createNotice('warning', translate('compose.replyErased')),
    createActionButton('button.plain', translate('compose.dismissNotice'), () => Promise.all(messageIds.map(dismissErasedReply))));
  element.hidden = true;

  function renderNotice(draftKeys) {
    messageIds = draftKeys.filter((key) => key.startsWith(KEY_PREFIX)).map((key) => key.slice(KEY_PREFIX.length));
    element.hidden = messageIds.length === 0;
  }

  return { element, renderNotice };
}
