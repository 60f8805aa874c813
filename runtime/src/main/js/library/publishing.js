// A publisher's dialogs. `entry` is a title as the API lists it, or {} before its first version.
import { describeWithdrawal } from '../alert/alert-text.js';
import { callApi, encodeQuery } from '../platform/api.js';
import { loadRoster } from '../platform/roster.js';
import { joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { requestRefresh } from '../ui/action.js';
import { AudienceField } from '../ui/audience-field.js';
import { createAlert, createButton, createField, createGroup, createHint, createProgress } from '../ui/controls.js';
import { closeDialog, reopenDialog, showDialog } from '../ui/dialog.js';
import { createElement, setAttributes, showText } from '../ui/dom.js';
import { showConfirmation } from '../ui/toast.js';
import { hasEnded } from './file-row.js';
import { createFileButton, uploadFile } from './upload.js';

const MAX_NAME_LENGTH = 255;
const MAX_LABEL_LENGTH = 100;
const MAX_REASON_LENGTH = 500;
const EXTENSION = /\.\d?[a-z][a-z\d]{0,4}$/i;
const MEDIA_DIRECTORY_SUFFIX = '-media/';

const createInput = (id, value, maxlength) => setAttributes(createElement('input'), { id, value, maxlength, dir: 'auto' });

const getChangedValue = (input) => (input.value === (input.getAttribute('value') ?? '') ? undefined : input.value.trim());

/** Replaces any open dialog with a form, which stays open with its values if `onSubmit` fails. */
function showFormDialog(heading, fields, submitButton, onSubmit) {
  const alert = createAlert('title-error');
  const fieldset = createElement('fieldset.stack', createElement('h2', heading), ...fields, alert,
    createGroup(createButton('button', translate('action.cancel'), () => closeDialog()), submitButton));
  const form = createElement('form', fieldset);
  let attemptCount = 0;
  form.addEventListener('submit', async (event) => {
    event.preventDefault();
    attemptCount += 1;
    const attemptNumber = attemptCount;
    fieldset.disabled = true;
    try {
      await onSubmit();
      closeDialog();
      showConfirmation(translate('publish.done'));
    } catch (error) {
      // Only the device's own words name the defect of a form.
      showText(alert, joinParts(error.message, error.request?.response?.detail));
      reopenDialog(heading, form, () => attemptNumber === attemptCount);
    }
    fieldset.disabled = false;
    requestRefresh();
  });
  closeDialog();
  showDialog('dialog', heading, form);
}

function createLabelFields(entry) {
  const course = createInput('title-course', entry.course, MAX_LABEL_LENGTH);
  const language = createInput('title-language', entry.language, MAX_LABEL_LENGTH);
  return {
    elements: [createField(translate('publish.course'), course), createField(translate('publish.language'), language)],
    getLabels: () => ({ course: getChangedValue(course), language: getChangedValue(language) }),
  };
}

/** Returns the name of `entry` with the extension of `file`, by which phones decide how to open it. */
function suggestName(file, entry) {
  return entry.name?.replace(EXTENSION, (extension) => {
    const newExtension = EXTENSION.exec(file.name)?.[0] ?? extension;
    return newExtension.toLowerCase() === extension.toLowerCase() ? extension : newExtension;
  }) ?? file.name;
}

const listLiveEntries = async (filters) => (await callApi(`files?${encodeQuery(filters)}`)).files.filter((file) => file.name && !hasEnded(file));

/** Creates a notice that shows while the name in `input` is that of another title than `entry`. */
async function createReplacementNotice(input, entry, status) {
  const others = (await listLiveEntries({})).filter((other) => other.sha256 !== entry.sha256);
  const notice = createElement('p#title-replacement.notice.warning');
  const updateNotice = () => showText(notice, others.filter((other) => other.name.normalize() === input.value.trim().normalize())
    .map(({ publisher }) => translate(publisher === status.device_id ? 'publish.replacesTitle' : 'publish.sharesName', { publisher }))
    .filter((text, index, texts) => texts.indexOf(text) === index).join(' '));
  input.addEventListener('input', updateNotice);
  updateNotice();
  return notice;
}

const listLiveNames = async (entry) =>
  (entry.sha256 ? Array.from(new Set((await listLiveEntries({ sha256: entry.sha256 })).map(({ name }) => name))) : []);

/**
 * Resolves with the other names that get the new version of `entry`. The media of each form change on their own. Only a
 * form has a content key.
 */
async function listAliases(entry) {
  const isForm = entry.sha256 && (await listLiveEntries({ sha256: entry.sha256 })).some((file) => file.content_key);
  return (await listLiveNames(entry)).filter((name) => name !== entry.name
    && (isForm || ![name, entry.name].some((path) => path.includes(MEDIA_DIRECTORY_SUFFIX))));
}

/**
 * Uploads `file` with the query `parameters`, in place of `entry` and its `aliases`. A new version under one name of a
 * title replaces only that name, and one under a new name replaces all. If an upload fails, the dialog can repeat the rest.
 */
async function publishFile(file, parameters, progress, entry, aliases) {
  const upload = (changes) => uploadFile(`files?${encodeQuery({ ...parameters, ...changes }, ['course', 'language'])}`, file, progress);
  const liveNames = await listLiveNames(entry);
  const withdrawal = entry.sha256 && liveNames.length === 0 && (await callApi(`files/${entry.sha256}`)).withdrawal;
  if (withdrawal) {
    throw new Error(describeWithdrawal('publish.withdrawnMeanwhile', withdrawal.reason));
  }
  const otherNames = liveNames.filter((name) => name !== parameters.name);
  const keptNames = otherNames.filter((name) => name !== entry.name && !aliases.includes(name));
  const renamed = otherNames.length === liveNames.length;
  if (renamed && keptNames.length > 0 && parameters.name !== entry.name) {
    throw new Error(translate('publish.keepName', { names: keptNames.join(', ') }));
  }
  for (const name of renamed ? [] : otherNames.filter((other) => !keptNames.includes(other))) {
    await upload({ name, course: undefined, language: undefined, replaces: entry.sha256 });
  }
  await upload({ replaces: renamed && keptNames.length > 0 ? undefined : entry.sha256 });
}

/** Publishes `file` in place of `entry`. */
export async function showPublishDialog(file, entry, status) {
  const name = Object.assign(createInput('title-name', suggestName(file, entry), MAX_NAME_LENGTH), { required: true });
  const labels = createLabelFields(entry);
  const audience = new AudienceField(await loadRoster(status), entry.assigned_to ?? []);
  const progress = Object.assign(createProgress(0, file.name), { hidden: true });
  const heading = translate(entry.sha256 ? 'publish.replace' : 'publish.action');
  const notice = await createReplacementNotice(name, entry, status);
  const aliases = await listAliases(entry);
  const aliasNotice = aliases.length > 0
    && createElement('p#title-other-names.notice.warning', translate('publish.replacesAliases', { names: aliases.join(', ') }));
  showFormDialog(heading,
    [createHint(file.name), createField(translate('publish.name'), name), notice, aliasNotice, ...labels.elements, audience.element, progress],
    createElement('button#title-publish.primary', heading),
    () => {
      const assignedTo = audience.getChangedAudience();
      const { course = entry.course || undefined, language = entry.language || undefined } = labels.getLabels();
      return publishFile(file, {
        name: name.value.trim(),
        course,
        language,
        assigned_to: assignedTo === 'everyone' ? assignedTo : JSON.stringify(assignedTo),
      }, progress, entry, aliases);
    });
}

function showWithdrawDialog(entry) {
  const reason = createInput('title-reason', '', MAX_REASON_LENGTH);
  showFormDialog(entry.name,
    [createElement('p', translate('publish.withdrawExplanation')), createField(translate('publish.reason'), reason)],
    createElement('button#title-confirm-withdrawal.destructive', translate('publish.withdraw')),
    () => {
      const query = encodeQuery({ reason: reason.value.trim(), if_current: hasEnded(entry) ? undefined : entry.name });
      return callApi(`files/${entry.sha256}?${query}`, { method: 'DELETE' });
    });
}

/** Any publisher may assign, replace or withdraw a title. Only its own publisher changes its labels. */
export async function showManageDialog(entry, status) {
  const labels = entry.publisher === status.device_id ? createLabelFields(entry) : { elements: [], getLabels: () => ({}) };
  const audience = new AudienceField(await loadRoster(status), entry.assigned_to);
  const actions = createElement('div.row',
    createFileButton('title-replace', 'button', translate('publish.replace'), (file) => showPublishDialog(file, entry, status)),
    createButton('button#title-withdraw.delete', translate('publish.withdraw'), () => showWithdrawDialog(entry)));
  showFormDialog(entry.name, [actions, ...labels.elements, audience.element],
    createElement('button#title-save.primary', translate('library.save')),
    () => {
      const changes = { ...labels.getLabels(), assigned_to: audience.getChangedAudience() };
      return Object.values(changes).some((value) => value !== undefined)
        && callApi(`files/${entry.sha256}`, { method: 'PATCH', body: { name: entry.name, ...changes } });
    });
}
