import { callApi } from './api.js';
import {
  createButton, createElement, createHint, createProgress, createRow, getElement, renderList, showText,
} from './dom.js';
import { formatBytes, formatPercent, matchesQuery } from './format.js';

const MEDIA_TAGS = [
  [/\.(mp4|m4v|3gp|webm)$/i, 'video'],
  [/\.(mp3|ogg|wav)$/i, 'audio'],
  [/\.(png|jpe?g)$/i, 'img'],
];
const ENDED_STATES = {
  expired: 'No longer published',
  withdrawn: 'Withdrawn by its publisher',
  replaced: 'Replaced by a newer version',
};
const FAILED_REQUESTS = {
  expired: 'It did not arrive in time',
  undeliverable: 'It cannot be delivered to this phone',
};

const searchInput = getElement('library-search');
let files = [];

async function changeRequest(file, method) {
  try {
    await callApi(`files/${file.sha256}/request`, { method });
    showText('library-error', '');
    dispatchEvent(new Event('refresh'));
  } catch (error) {
    showText('library-error', error.message);
  }
}

function createOpenAction(file) {
  const url = `.${file.content_path}`;
  const tag = MEDIA_TAGS.find(([pattern]) => pattern.test(file.name))?.[1];
  if (!tag) {
    return Object.assign(createElement('a.button', 'Save'), { href: url, download: file.name });
  }
  return createButton(tag === 'img' ? 'View' : 'Play', ({ target }) => {
    const properties = tag === 'img' ? { alt: file.name } : { controls: true, autoplay: true };
    target.closest('li').append(Object.assign(createElement(tag), properties, {
      src: url,
      onerror: () => showText('library-error', `This phone cannot open ${file.name}.`),
    }));
    target.remove();
  });
}

function createAction(file) {
  if (file.content_path) {
    return createOpenAction(file);
  }
  if (file.request_state === 'open') {
    return createButton('Cancel', () => changeRequest(file, 'DELETE'));
  }
  return !ENDED_STATES[file.file_state] && createButton('Get', () => changeRequest(file, 'PUT'));
}

function describeState(file) {
  if (file.content_path) {
    return 'On this phone';
  }
  if (file.request_state === 'open') {
    return file.progress ? `${formatPercent(file.progress)} received` : 'Waiting for a phone that has it';
  }
  return ENDED_STATES[file.file_state] ?? FAILED_REQUESTS[file.request_state] ?? 'On other phones';
}

function createWarnings(file) {
  return [
    file.outdated && ['Outdated', 'A newer version has not arrived yet.'],
    file.unconfirmed && ['May be outdated', 'Not checked since this phone was restored.'],
    file.conflicts_with && ['Several versions', `This one is from ${file.publisher}.`],
  ].filter(Boolean).map(([label, text]) => createElement('p', createElement('span.badge.warning', label), ` ${text}`));
}

function createFile(file) {
  const size = 'size_bytes' in file ? `${formatBytes(file.size_bytes)} · ` : '';
  return createElement('li.card',
    createRow([createElement('h3', file.name), createHint(size + describeState(file))], createAction(file)),
    ...createWarnings(file),
    file.request_state === 'open' && createProgress(file.progress ?? 0));
}

function renderFiles() {
  renderList('library-list', files.filter((file) => matchesQuery(file.name, searchInput.value)), createFile);
}

export async function refreshLibrary() {
  // Custody is left out because a change of it would render a playing video anew.
  files = (await callApi('files')).files
    .filter((file) => !ENDED_STATES[file.file_state] || FAILED_REQUESTS[file.request_state])
    .map((file) => ({ name: file.sha256, ...file, custody: undefined, kept: undefined }))
    .sort((first, second) => first.name.localeCompare(second.name));
  renderFiles();
}

searchInput.addEventListener('input', renderFiles);
