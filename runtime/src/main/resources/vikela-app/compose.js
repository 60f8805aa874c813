import { callApi } from './api.js';
import { createButton, createElement, createHint, getElement, renderList, showText } from './dom.js';
import { formatBytes, matchesQuery } from './format.js';
import { encodeBase64 } from './note-body.js';

const MAX_BODY_BYTES = 65_536;
const MAX_MATCHES = 6;

const form = getElement('compose-form');
const recipientInput = getElement('recipient');
let roster = { version: 0, devices: [] };
let ownId = '';
let recipientId = '';

// The key lasts until the draft changes, so sending again after a lost answer saves one note.
let idempotencyKey = '';

function selectRecipient(deviceId, name) {
  recipientId = deviceId;
  idempotencyKey = '';
  recipientInput.value = name;
  getElement('recipient-matches').hidden = true;
}

function createMatch(device) {
  const button = createButton(device.name, () => {
    selectRecipient(device.device_id, `${device.name}, ${device.village}`);
    getElement('note-text').focus();
  });
  button.append(createHint(`${device.village} · ${device.device_id}`));
  return createElement('li', button);
}

function renderMatches() {
  const matches = roster.devices.filter((device) =>
    !device.revoked && device.device_id !== ownId &&
    matchesQuery(`${device.name} ${device.village} ${device.device_id}`, recipientInput.value));
  renderList('recipient-matches', matches.slice(0, MAX_MATCHES), createMatch);
}

async function sendDraft() {
  const bytes = new TextEncoder().encode(getElement('note-text').value);
  if (!recipientId) {
    throw new Error('Choose the recipient from the list.');
  }
  if (bytes.length > MAX_BODY_BYTES) {
    throw new Error(`The note is longer than the limit of ${formatBytes(MAX_BODY_BYTES)}.`);
  }
  idempotencyKey ||= crypto.getRandomValues(new Uint32Array(4)).join('-');
  await callApi('messages', {
    method: 'POST',
    headers: { 'Idempotency-Key': idempotencyKey },
    body: {
      destination: recipientId,
      body_base64: encodeBase64(bytes),
      priority: getElement('urgent').checked ? 'urgent' : 'routine',
      content_type: 'text/plain; charset=utf-8',
    },
  });
}

/** Opens the form for a recipient. A draft in progress is replaced only if the user agrees. */
export function startDraft(deviceId, name, text = '', urgent = false) {
  if (getElement('note-text').value && !confirm('Discard the note that you were writing?')) {
    return;
  }
  selectRecipient(deviceId, name);
  getElement('note-text').value = text;
  getElement('urgent').checked = urgent;
  location.hash = 'compose';
}

export async function refreshCompose(status) {
  ownId = status.device_id;
  if (roster.version !== status.roster_version) {
    roster = await callApi('roster');
    renderMatches();
  }
}

recipientInput.addEventListener('input', () => {
  recipientId = '';
  getElement('recipient-matches').hidden = !recipientInput.value.trim();
  renderMatches();
});

form.addEventListener('input', () => {
  idempotencyKey = '';
});

form.addEventListener('submit', async (event) => {
  event.preventDefault();
  getElement('send').disabled = true;
  showText('compose-error', '');
  try {
    await sendDraft();
    form.reset();
    selectRecipient('', '');
    location.hash = 'outbox';
  } catch (error) {
    showText('compose-error', error.cause ? 'No answer, so the note may not be saved. Press Send again.' : error.message);
  } finally {
    getElement('send').disabled = false;
  }
});
