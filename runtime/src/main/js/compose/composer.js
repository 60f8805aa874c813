import { describeAnsweredNote } from '../note/invalidation.js';
import { findNoteById, loadSummaryById } from '../note/note-data.js';
import { loadRoster } from '../platform/roster.js';
import { formatPerson } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createAlert, createButton, createHint, createUserText } from '../ui/controls.js';
import { askConfirmation } from '../ui/dialog.js';
import { createElement, revealElement, setAttributes, showText } from '../ui/dom.js';
import { showConfirmation, showFailure } from '../ui/toast.js';
import { createAuthorField } from './author-field.js';
import { openDraft, reopenDraft } from './draft.js';
import { dismissErasedReply } from './erased-replies.js';
import { PhotoField } from './photo-field.js';
import { shrinkPhoto } from './photo.js';
import { RecipientPicker } from './recipient-picker.js';
import { sendDraft } from './sending.js';

/** The form of a draft. It is disabled until the draft has loaded, and while it is being sent. */
export class Composer {
  /**
   * `onSent` gets the message id, unless the user has left the form by then. The `summary` of the answered
   * note is no part of the draft, which would keep it after that note's deletion.
   */
  constructor(draftName, onSent, defaults, summary) {
    const draft = openDraft(draftName, defaults);
    this.draft = draft;
    this.onSent = onSent;
    this.onReplyCleared = null;
    this.summary = summary;
    this.answeredNoteEpoch = null;
    this.roster = null;
    this.picker = new RecipientPicker((destination) =>
      draft.updateContent({ destination, query: this.picker.input.value }));
    this.label = createElement('span');
    this.quote = createUserText('span#reply-subject.quote', '');
    this.textArea = createUserText('textarea#note-text', '');
    // With autocomplete, a browser keeps the text unencrypted in its session history.
    setAttributes(this.textArea, { rows: defaults?.reply ? 3 : 5, autocomplete: 'off' });
    this.textArea.addEventListener('input', () => draft.updateContent({ text: this.textArea.value }));
    this.urgentSwitch = setAttributes(createElement('input#urgent'), { type: 'checkbox', role: 'switch' });
    this.urgentSwitch.addEventListener('change', () => draft.updateContent({ urgent: this.urgentSwitch.checked }));
    this.copySwitch = setAttributes(createElement('input#copy'), { type: 'checkbox', role: 'switch' });
    this.copySwitch.addEventListener('change', () => draft.updateContent({ copied: this.copySwitch.checked }));
    this.copyLabel = createElement('div.grow');
    this.copyRow = createElement('label.row', this.copyLabel, this.copySwitch);
    this.photoField = new PhotoField((file) => this.addPhoto(file),
      (removedIndex) => draft.setPhotos(draft.getPhotos().filter((photo, index) => index !== removedIndex)));
    this.author = createAuthorField('author');
    this.author.input.addEventListener('input', () => draft.updateContent({ author: this.author.input.value }));
    this.retractionAlert = createAlert('reply-retracted');
    this.alert = createAlert('compose-error');
    this.sendButton = createElement('button#send.primary.grow');
    this.discardButton = createButton('button#discard', translate('compose.discard'), () => this.discardContent());
    this.fieldset = createElement('fieldset.stack',
      this.picker.element,
      this.retractionAlert,
      createElement('label.field', this.label, this.quote, this.textArea),
      this.photoField.element,
      this.copyRow,
      createElement('label.row',
        createElement('div.grow', translate('note.urgent'), createHint(translate('compose.urgentHint'))),
        this.urgentSwitch),
      this.author.element,
      this.alert,
      createElement('div.row', this.sendButton, this.discardButton));
    this.element = createElement('form#compose-form.card', this.fieldset);
    this.element.addEventListener('submit', (event) => {
      event.preventDefault();
      this.sendNote();
    });
    // Enter in a form's input would send the note.
    for (const input of [this.picker.input, this.author.input]) {
      input.addEventListener('keydown', (event) => event.key === 'Enter' && event.preventDefault());
    }
    this.element.addEventListener('input', () => Object.assign(draft, { problem: '' }), true);
    draft.composer = this;
    this.renderDraft();
  }

  async refresh(status) {
    [this.roster] = await Promise.all([loadRoster(status), this.draft.loadContent()]);
    if (!this.draft.content.reply) {
      await this.picker.refresh(status);
    } else {
      await this.refreshReply(this.draft.content.reply.messageId, status.epoch);
    }
    this.renderDraft();
  }

  /**
   * The device erases the stored reply to a deleted note. This erases the one on the screen. A note that is missing
   * in a new `epoch` may only have been lost in a restore.
   */
  async refreshReply(messageId, epoch) {
    const answeredNote = await findNoteById(messageId);
    const answeredNoteFound = Boolean(answeredNote);
    showText(this.retractionAlert, answeredNoteFound
      && (answeredNote.retracted_by ? translate('answered.retracted') : describeAnsweredNote(answeredNote)));
    if (this.answeredNoteEpoch === epoch && !answeredNoteFound) {
      this.summary = null;
      const hadContent = !this.draft.isEmpty();
      if (hadContent) {
        showFailure(new Error(translate('error.code.answered_note_missing')));
      }
      await this.draft.clearContent();
      if (hadContent) {
        await dismissErasedReply(messageId);
      }
    }
    this.answeredNoteEpoch = answeredNoteFound ? epoch : null;
    this.summary ??= await loadSummaryById(messageId);
  }

  dispose() {
    this.draft.composer = null;
    this.draft.saveRecords();
  }

  renderDraft() {
    const { draft } = this;
    const { text, author, urgent, destination, query, reply, attempted, notice } = draft.content;
    const recipient = this.roster?.byId.get(destination);
    const unsaved = draft.record.stalled && !draft.isEmpty();
    this.fieldset.disabled = !draft.loaded || draft.busy || draft.isClearedReply();
    this.picker.element.hidden = Boolean(reply);
    this.picker.showSelection(destination, query);
    showText(this.label, reply && recipient
      ? translate(reply.addition ? 'compose.addTo' : 'compose.replyTo', { name: formatPerson(recipient.name, recipient.village) })
      : translate('compose.text'));
    showText(this.quote, reply && this.summary && translate('note.inReplyTo', { summary: this.summary }));
    if (this.textArea.value !== text) {
      this.textArea.value = text;
    }
    if (this.author.input.value !== author) {
      this.author.input.value = author;
      this.author.element.open = author !== '';
    }
    this.urgentSwitch.checked = urgent;
    const copyRecipient = this.roster?.byId.get(reply?.copyAddress);
    this.copyRow.hidden = !copyRecipient;
    this.copySwitch.checked = Boolean(draft.content.copied);
    showText(this.copyLabel, copyRecipient && translate('onward.copyTo', { name: formatPerson(copyRecipient.name, copyRecipient.village) }));
    this.photoField.renderPhotos(draft.getPhotos());
    showText(this.alert, !draft.busy
      && (draft.problem || (attempted && translate('compose.unconfirmed')) || (unsaved && translate('compose.unsaved')) || notice));
    showText(this.sendButton, translate(draft.busy ? 'compose.busy' : 'compose.send'));
    this.discardButton.disabled = draft.isEmpty();
    if (!draft.busy && draft.isClearedReply()) {
      this.onReplyCleared?.();
    }
  }

  /** Returns whether the user has changed nothing. While she takes or chooses a photo, its button has the focus. */
  isUnchanged() {
    const { draft } = this;
    return draft.loaded && !draft.busy && draft.isEmpty() && !draft.content.author
      && draft.content.urgent === draft.defaults.urgent && draft.content.copied === draft.defaults.copied
      && !this.photoField.element.contains(document.activeElement);
  }

  /** The PIN's lock may have disposed of this form while the camera or the file chooser was open. */
  addPhoto(file) {
    const draft = reopenDraft(this.draft);
    return draft.runExclusively(async () => {
      await draft.loadContent();
      const photo = await shrinkPhoto(file).catch(() => Promise.reject(new Error(translate('photo.unreadable'))));
      await draft.setPhotos([...draft.getPhotos(), photo]);
    });
  }

  async discardContent() {
    const explanation = translate(this.draft.content.attempted ? 'compose.discardAttempted' : 'compose.discardExplanation');
    if (await askConfirmation(translate('compose.discardQuestion'), explanation, translate('compose.discard'))) {
      this.draft.runExclusively(() => this.draft.clearContent());
    }
  }

  async sendNote() {
    await this.draft.runExclusively(async () => {
      const messageId = await sendDraft(this.draft);
      showConfirmation(translate('compose.saved'));
      this.draft.composer?.onSent(messageId);
    });
    // The user may have left this form during the send, and come back to a new one.
    if (this.draft.problem && this.draft.composer) {
      revealElement(this.draft.composer.sendButton);
    } else if (this.draft.problem) {
      showFailure(new Error(this.draft.problem));
    }
  }
}
