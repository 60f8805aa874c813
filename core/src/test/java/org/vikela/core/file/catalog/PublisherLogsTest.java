package org.vikela.core.file.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

class PublisherLogsTest {
  private static final int PUBLISHER = 0;
  private static final int WORKER = 1;

  private final TestProgram program =
      new TestProgram(
          1,
          List.of(
              new Enrolment("clinic", "Clinic", "village", true),
              new Enrolment("worker", "Worker", "village", false)));

  private Catalog createCatalog(int memberIndex) {
    Platform platform =
        new Platform(new MemoryStore(), new MemoryCounter(), new SplittableRandom(1)::nextBytes);
    DeviceClock clock = Kernel.resumeClock(platform.store(), new Reading(0, 0, 0, 0));
    Kernel kernel = new Kernel(platform, DeviceSettings.DEFAULT, clock, 1);
    return new Catalog(
        kernel, new Membership(program.getIdentity(memberIndex), kernel.getTransaction()));
  }

  private byte[] signPage(int memberIndex, int firstSequence) {
    Catalog catalog = createCatalog(memberIndex);
    for (int titleIndex = 0; titleIndex < 2; titleIndex++) {
      FileId id = new FileId(titleIndex, 0, 0, 0);
      catalog.publishTitle(
          new FileDescriptor(id, 100, new byte[BlockTree.HASH_BYTES], "form"),
          PublishOptions.NO_EXPIRY);
    }
    return catalog.getLogs().exportPages(new LogId(memberIndex, 1), firstSequence).get(0);
  }

  private int countImportedTitles(byte[] page) {
    Catalog catalog = createCatalog(WORKER);
    try {
      catalog.getLogs().importPage(new ByteReader(page));
    } catch (MalformedDataException e) {
      assertThat(catalog.getLogs().getHeads()).isEmpty();
    }
    return catalog.getTitles().size();
  }

  @Test
  void oneSignatureCoversAPage() {
    assertThat(countImportedTitles(signPage(PUBLISHER, 0))).isEqualTo(2);
  }

  @Test
  void rejectsAPageWithAnyFlippedByte() {
    byte[] genuine = signPage(PUBLISHER, 0);
    for (int byteIndex = 0; byteIndex < genuine.length; byteIndex++) {
      byte[] altered = genuine.clone();
      altered[byteIndex] ^= 1;

      assertThat(countImportedTitles(altered)).as("byte %d", byteIndex).isZero();
    }
  }

  @Test
  void rejectsASignerWithoutTheRightToPublish() {
    assertThat(countImportedTitles(signPage(WORKER, 0))).isZero();
  }

  @Test
  void rejectsAPageThatSkipsAnEntry() {
    assertThat(countImportedTitles(signPage(PUBLISHER, 1))).isZero();
  }
}
