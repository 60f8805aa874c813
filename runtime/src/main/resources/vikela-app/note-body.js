import { createButton, createElement } from './dom.js';
import { formatBytes } from './format.js';

export const encodeBase64 = (bytes) =>
  btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(''));

const decodeBase64 = (base64) =>
  Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));

/** Returns a body as text, or null if it is not UTF-8. */
export function decodeText(base64) {
  try {
    return new TextDecoder('utf-8', { fatal: true }).decode(decodeBase64(base64));
  } catch {
    return null;
  }
}

function saveBytes(bytes, download) {
  const href = URL.createObjectURL(new Blob([bytes], { type: 'application/octet-stream' }));
  Object.assign(createElement('a'), { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href));
}

/** Creates a note's text, or a button that saves a body that is not text. */
export function createNoteBody(note) {
  const text = decodeText(note.body_base64);
  if (text !== null) {
    return Object.assign(createElement('p.note-body', text), { dir: 'auto' });
  }
  const bytes = decodeBase64(note.body_base64);
  const encodedName = /name=[\w.*%+-]+/.exec(note.content_type)?.[0];
  const name = new URLSearchParams(encodedName).get('name') ?? note.message_id;
  return createButton(`Save attachment (${formatBytes(bytes.length)})`, () => saveBytes(bytes, name));
}
