package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** Repeats a submission after the deletion and the lifetime of its note. */
class ExpiredSubmissionTest {
  private static final byte[] DOCUMENT =
      "<data id='referral'><meta><instanceID>uuid:1</instanceID></meta></data>".getBytes(UTF_8);
  private static final Attachment PHOTO = createPhoto("wound.jpg", 20_000);

  private final TestNetwork network =
      new TestNetwork(1, 2, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 8));
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(1);

  @Test
  void identicalRepeatSavesNoNote() {
    long firstId = submitAndDeleteForm(PHOTO, true);

    assertThat(submitForm(PHOTO)).as("message id").isEqualTo(firstId);
  }

  @Test
  void newFileIsSent() {
    assertResent(submitAndDeleteForm(PHOTO, true), PHOTO, createPhoto("scan.jpg", 100));
  }

  @Test
  void changedFileIsSent() {
    assertResent(submitAndDeleteForm(PHOTO, true), createPhoto("wound.jpg", 100));
  }

  @Test
  void fileThatWasOmittedIsSent() {
    Attachment omitted = Attachment.ofOmitted("wound.jpg", "image/jpeg", 20_000);

    assertResent(submitAndDeleteForm(omitted, true), PHOTO);
  }

  @Test
  void fileThatWasNotDeliveredIsSent() {
    assertResent(submitAndDeleteForm(PHOTO, false), PHOTO);
  }

  private void assertResent(long firstId, Attachment... files) {
    long secondId = submitForm(files);
    network.runSessions(worker, clinic);

    assertThat(secondId).isNotEqualTo(firstId);
    assertThat(TestApp.getMessage(clinic, secondId).content().attachments()).hasSize(files.length);
  }

  private long submitAndDeleteForm(Attachment file, boolean hasSpaceForFile) {
    long messageId = submitForm(file);
    clinic.getStore().setMaxFreeBytes(hasSpaceForFile ? Long.MAX_VALUE : 8 << 20);
    network.runSessions(worker, clinic);
    network.runFor(8 * Micros.DAY);
    clinic.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    return worker.call(
        services -> {
          services.messages().deleteSentNote(messageId);
          return messageId;
        });
  }

  private long submitForm(Attachment... files) {
    Submission submission =
        new Submission(
            "uuid:1", Priority.ROUTINE, SubmissionParts.fromParts(DOCUMENT, List.of(files), false));
    return worker.call(services -> submission.sendTo(services, clinic.getDeviceId())).messageId();
  }

  private static Attachment createPhoto(String name, int sizeBytes) {
    return Attachment.of(name, "image/jpeg", new byte[sizeBytes]);
  }
}
