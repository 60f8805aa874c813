import { callApi, callIfPresent } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { createNoteRow } from '../note/note-row.js';
import { translate } from '../text/translate.js';
import { createHint } from '../ui/controls.js';
import { createElement, renderList, showText } from '../ui/dom.js';
import { Composer } from './composer.js';
import { NEW_DRAFT_NAME, resolveDraftName } from './draft.js';
import { createErasedReplyNotice } from './erased-replies.js';

async function describeDraft(name, roster) {
  const content = await callIfPresent(`drafts/${name}`);
  const recipient = roster.byId.get(content?.destination);
  return typeof content?.text === 'string' && {
    href: `#compose/${name}`,
    name: content.destination ? translate('note.to', { name: recipient?.name ?? content.destination }) : translate('compose.heading'),
    village: recipient?.village,
    summary: content.text,
  };
}

/** Shows the form of a new note, or of the draft `parameter`, and lists the other drafts. */
export function createComposeScreen(parameter) {
  const draftName = parameter || resolveDraftName(NEW_DRAFT_NAME);
  const composer = new Composer(draftName, (messageId) => {
    location.hash = `outbox/${messageId}`;
  });
  // A new note under the reply's name would appear below the answered note, and be erased with it.
  composer.onReplyCleared = () => location.hash === `#compose/${parameter}` && location.replace('#compose');
  const replyHeading = Object.assign(createElement('h3.heading'), { hidden: true });
  const replyList = createElement('ul#draft-list.list');
  const erasedNotice = createErasedReplyNotice();
  let listedNames = '';

  async function refresh(status) {
    await composer.refresh(status);
    const { keys } = await callApi('drafts');
    erasedNotice.renderNotice(keys);
    // The keys of photos, of erased replies and of queued ODK forms have a dot.
    const names = keys.filter((name) => name !== composer.draft.name && !name.includes('.'));
    if (names.join() !== listedNames) {
      const roster = await loadRoster(status);
      const rows = (await Promise.all(names.map((name) => describeDraft(name, roster)))).filter(Boolean);
      showText(replyHeading, rows.length > 0 && translate('compose.unfinished', { count: rows.length }));
      renderList(replyList, rows, createNoteRow);
      listedNames = names.join();
    }
  }

  const element = createElement('section.stack',
    createElement('h2', translate('compose.heading')), erasedNotice.element, composer.element,
    createHint(translate('compose.delayHint')), replyHeading, replyList);
  return { element, refresh, dispose: () => composer.dispose() };
}
