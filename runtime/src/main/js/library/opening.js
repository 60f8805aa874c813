import { sendRequest } from '../platform/api.js';
import { saveContent } from '../platform/download.js';
import { translate } from '../text/translate.js';
import { createActionButton } from '../ui/action.js';
import { createButton } from '../ui/controls.js';
import { createElement, setAttributes } from '../ui/dom.js';
import { showFailure } from '../ui/toast.js';

const TAGS_BY_TYPE = { video: 'video', audio: 'audio', image: 'img' };
const LABELS_BY_TAG = { video: 'library.play', audio: 'library.play', img: 'library.view' };

const findMediaTag = (contentType) => TAGS_BY_TYPE[contentType?.split('/')[0]];

/** The device's response has a file name that any memory card accepts. */
const saveFile = (file) => saveContent('', file.path);

export const isOnlySaved = (file) => file.contentType && !findMediaTag(file.contentType);

export const createSaveButton = (selector, file) => createButton(selector, translate('library.save'), () => saveFile(file));

const findOpenButton = (container, key) =>
  Array.from(container.querySelectorAll('button')).find((button) => button.getAttribute('data-key') === key);

function insertMedia(media, button) {
  button.closest('.row').after(media);
  button.hidden = true;
}

/** Runs `renderRows`, and moves the media of each row that it replaces to the new row, where they go on playing. */
export function preserveMedia(list, renderRows) {
  const openMedia = Array.from(list.querySelectorAll('video, audio, img'));
  renderRows();
  for (const media of openMedia) {
    const button = !media.isConnected && findOpenButton(list, media.getAttribute('data-key'));
    if (button) {
      insertMedia(media, button);
    }
  }
}

function showMedia(tag, file) {
  // A refresh may have replaced or removed the row since the click.
  const button = findOpenButton(document, file.key);
  if (!button || button.hidden) {
    return;
  }
  const properties = tag === 'img' ? { alt: file.name } : { controls: true, autoplay: true };
  const media = Object.assign(createElement(tag), properties, { src: `.${file.path}` });
  media.addEventListener('error', () => {
    findOpenButton(media.parentElement, file.key).hidden = false;
    media.remove();
    showFailure(new Error(translate('library.cannotOpen', { name: file.name })));
  });
  insertMedia(setAttributes(media, { 'data-key': file.key }), button);
}

/** If the name gives no type, the device reads it from the content once the user opens the file. */
export function createOpenButton(file) {
  if (isOnlySaved(file)) {
    return createSaveButton('button', file);
  }
  const button = createActionButton('button', translate(LABELS_BY_TAG[findMediaTag(file.contentType)] ?? 'library.open'), async () => {
    const tag = findMediaTag(file.contentType
      ?? (await sendRequest(`.${file.path}`, { method: 'HEAD' })).getResponseHeader('Content-Type'));
    if (tag) {
      showMedia(tag, file);
    } else {
      saveFile(file);
    }
  });
  return setAttributes(button, { 'data-key': file.key });
}
