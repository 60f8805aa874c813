// Export and import of titles as one file, which preloads phones from a memory card.
import { callApi, encodeQuery } from '../platform/api.js';
import { saveContent } from '../platform/download.js';
import { formatBytes } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createButton, createGroup, createHint, createNotice, createProgress } from '../ui/controls.js';
import { askConfirmation, closeDialog, reopenDialog, showDialog } from '../ui/dialog.js';
import { createElement, setChildren } from '../ui/dom.js';
import { uploadFile } from './upload.js';

const TONES_BY_OUTCOME = {
  imported: 'success', present: 'success', ended: 'neutral', no_space: 'warning', incomplete: 'danger', unverified: 'danger',
};

export async function exportTitles(parameters) {
  const query = encodeQuery(parameters);
  const { path, title_count: count, size_bytes: sizeBytes } = (await callApi(`files?limit=0&${query}`)).export;
  if (await askConfirmation(translate('library.export.question', { count }),
    translate('library.export.explanation', { size: formatBytes(sizeBytes) }), translate('export.confirm'), 'primary')) {
    saveContent('', `${path}&${query}`);
  }
}

function createOutcomeNotices(titles) {
  return Object.entries(TONES_BY_OUTCOME).map(([outcome, tone]) => {
    const count = titles.filter((title) => title.outcome === outcome).length;
    return count > 0 && createNotice(tone, translate(`library.import.outcome.${outcome}`, { count }));
  });
}

/** Uploads `file` again if intact titles need the space of their outdated versions. */
async function uploadTitles(file, progress) {
  const { titles } = await uploadFile('library/import', file, progress);
  const verified = titles.filter((title) => title.verified).map((title) => title.sha256);
  if (verified.length === 0) {
    return titles;
  }
  const repeated = await uploadFile(`library/import?verified=${verified.join(',')}`, file, progress);
  return titles.filter((title) => !title.verified).concat(repeated.titles.filter((title) => verified.includes(title.sha256)));
}

export async function importTitles(file) {
  const heading = translate('library.import.action');
  const progress = createProgress(0, heading);
  const content = createElement('div#import-result.stack', progress);
  const body = createElement('div.stack', createElement('h2', heading), createHint(file.name), content);
  showDialog('dialog', heading, body);
  const notices = await uploadTitles(file, progress).then(
    createOutcomeNotices,
    (error) => [createNotice('danger', translate(`library.import.refusal.${error.status}`) || error.message)]);
  setChildren(content, ...notices, createGroup(createButton('button#dialog-close', translate('action.close'), () => closeDialog())));
  reopenDialog(heading, body);
}
