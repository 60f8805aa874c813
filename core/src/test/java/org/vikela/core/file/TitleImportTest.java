package org.vikela.core.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getState;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.identity.Member;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

class TitleImportTest {
  private final FileFixture fixture = new FileFixture(1);
  private final TestDevice worker = fixture.getDevice(0);
  private final TestAuthority authority = new TestAuthority(fixture.network);

  @Test
  void pageIntroducesItsExporterAndARevokedPublisherInEncryptedEntries() {
    TestDevice publisher = enrollDevice();
    enrollDevice();
    TestDevice exporter = enrollDevice();
    TestFile file = fixture.publishFile(publisher, CHUNK_BYTES);
    fixture.network.runSessions(publisher, exporter);
    authority.revokeDevice(publisher);
    authority.signCut(publisher, exporter);
    authority.pushRoster(exporter);

    List<byte[]> pages = exporter.read(services -> services.files().getExporter().exportCatalog());
    pages.forEach(page -> callFiles(worker, files -> files.getImporter().importPage(page)));
    worker.boot();

    assertThat(getState(worker, file)).isEqualTo(FileState.AVAILABLE);
    Member entry =
        worker.read(
            services ->
                Objects.requireNonNull(services.membership().findMember(publisher.getIndex())));
    assertThat(entry.revoked()).isTrue();
    assertThat(new String(pages.get(0), ISO_8859_1))
        .doesNotContain(publisher.getDeviceId(), exporter.getDeviceId());
  }

  @Test
  void endOfAnUnknownPublishersListingIsListedUnderItsSigner() {
    TestDevice editor = enrollDevice();
    TestDevice publisher = enrollDevice();
    TestFile file = fixture.publishFile(publisher, 100);
    fixture.network.runSessions(publisher, editor);
    callFiles(editor, files -> files.withdrawFile(file.id()));

    FileFixture.importPage(worker, FileFixture.exportCatalog(editor).get(0));

    assertThat(worker.read(services -> services.files().listFiles()).stream())
        .extracting("listing.publisher")
        .containsExactly(editor.getDeviceId());
  }

  private TestDevice enrollDevice() {
    return authority.enrollDevice(FileFixture.createSettings(10 * CHUNK_BYTES));
  }
}
