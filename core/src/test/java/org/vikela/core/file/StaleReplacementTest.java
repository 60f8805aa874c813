package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.getState;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.testing.TestDevice;

/** A colleague has replaced the clinic's title under another name. */
class StaleReplacementTest {
  private final FileFixture fixture = new FileFixture(3);
  private final TestDevice clinic = fixture.getDevice(0);
  private final TestDevice office = fixture.getDevice(1);
  private final TestFile first = fixture.publishFile(clinic, 100, "dosage.pdf");
  private final TestFile second = fixture.createFile(100);
  private final TestFile third = fixture.createFile(100);

  @BeforeEach
  void replaceAtOffice() {
    copyCatalog(clinic, office);
    replaceFile(office, first, second, "dosage.docx");
    copyCatalog(office, clinic);
  }

  @Test
  void replacingTheEndedVersionIsRefusedButARetryIsNot() {
    assertThatThrownBy(() -> replaceFile(clinic, first, third, "dosage.pdf"))
        .hasMessageContaining("has been replaced by 'dosage.docx'");

    replaceFile(office, first, second, "dosage.docx");
    replaceFile(clinic, second, third, "dosage.pdf");
    assertThat(getState(clinic, second)).isEqualTo(FileState.REPLACED);
  }

  @Test
  void replacingTheSuccessorLeavesAConcurrentRollbackLive() {
    TestDevice trainer = fixture.getDevice(2);
    copyCatalog(clinic, trainer);
    fixture.reinstateFile(clinic, first, "dosage.pdf", second);
    replaceFile(trainer, second, third, "dosage.docx");

    copyCatalog(trainer, clinic);

    assertThat(getState(clinic, first)).isEqualTo(FileState.SAVED);
  }

  private void replaceFile(TestDevice publisher, TestFile replaced, TestFile file, String name) {
    fixture.publishFile(
        publisher,
        file,
        new PublishOptions(name, PublishOptions.NO_EXPIRY, file.sizeBytes(), replaced.id()));
  }
}
