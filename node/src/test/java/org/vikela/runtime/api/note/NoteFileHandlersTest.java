package org.vikela.runtime.api.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.NoteImporter;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestNetwork;
import org.vikela.runtime.driver.DeviceAccess;

/** An import on a custodian's full disk. A second of virtual time follows each refusal. */
class NoteFileHandlersTest implements DeviceAccess {
  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice custodian = network.getDevice(1);
  private final FileId videoId = replicateVideo();
  private Runnable refusalListener = () -> {};

  @Test
  void firstImportEvictsACopyInCustody() throws IOException {
    importOnFullDisk();

    assertThat(getVideoState()).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void importOutlastsABriefShortageAndEvictsNothing() throws IOException {
    refusalListener = () -> custodian.getStore().setFull(false, false);

    importOnFullDisk();

    assertThat(getVideoState()).isEqualTo(FileState.COMPLETE);
  }

  @Override
  public <T> T call(Function<Services, T> action) {
    try {
      return custodian.call(action);
    } catch (RequestRejectedException e) {
      refusalListener.run();
      network.runFor(Micros.SECOND);
      throw e;
    }
  }

  private FileId replicateVideo() {
    PublishOptions options = new PublishOptions("video.mp4", PublishOptions.NO_EXPIRY, 1_000, null);
    FileId id =
        sender.call(
            services -> {
              long uploadId = services.files().beginPublish(options);
              services.files().appendPublish(uploadId, new byte[1_000]);
              return services.files().finishPublish(uploadId).id();
            });
    network.runSessions(sender, custodian);
    return id;
  }

  private void importOnFullDisk() throws IOException {
    long messageId = TestApp.sendNote(sender, custodian, "referral", Priority.URGENT);
    custodian.getStore().fillUntilChunkDeleted();
    NoteImporter.Progress progress = NoteImporter.Progress.START;
    for (byte[] block : sender.call(services -> TestHandovers.exportNote(services, messageId))) {
      progress = NoteFileHandlers.importBlock(this, progress, block);
    }
    assertThat(TestApp.readInbox(custodian)).hasSize(1);
  }

  private FileState getVideoState() {
    return custodian.read(services -> services.files().findFile(videoId).state());
  }
}
