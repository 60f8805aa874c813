package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getInfo;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.local.CacheSpace;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FetchObstacle;
import org.vikela.core.testing.TestDevice;

/** A worker's cache holds only one version of an assigned title. */
class FullCacheUpdateTest {
  private final FileFixture fixture = new FileFixture(2);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice worker = fixture.getDevice(1);
  private final TestFile first = fixture.publishFile(publisher, 8 * CHUNK_BYTES, "dosage.mp4");
  private final TestFile second = fixture.createFile(8 * CHUNK_BYTES);

  @BeforeEach
  void replaceDeliveredVersion() {
    worker.setSettings(FileFixture.createSettings(9 * CHUNK_BYTES));
    worker.boot();
    callFiles(publisher, files -> files.assignFile(first.id(), Audience.EVERYONE));
    fixture.network.runSessions(publisher, worker);
    fixture.publishFile(publisher, second, "dosage.mp4");
  }

  @Test
  void interruptedUpdateKeepsTheOldVersionAndResumes() {
    fixture.runContactUntil(
        publisher, worker, () -> FileFixture.getStatus(worker).usedBytes() > 10 * CHUNK_BYTES);
    worker.boot();
    assertThat(getInfo(worker, second).state().isWhole()).isFalse();
    assertContent(worker, first);

    fixture.network.runSessions(publisher, worker);

    assertContent(worker, second);
    assertThat(FileFixture.getStatus(worker).usedBytes()).isEqualTo(8 * CHUNK_BYTES);
  }

  @Test
  void updateThatExceedsTheFlashWaitsAndTheOldVersionIsRemovable() {
    worker.getStore().setMaxFreeBytes((long) CacheSpace.FLASH_RESERVE_BYTES.defaultValue());
    fixture.network.runSessions(publisher, worker);

    assertThat(getInfo(worker, second).obstacle()).isEqualTo(FetchObstacle.NO_SPACE);
    assertContent(worker, first);

    callFiles(worker, files -> files.removeFile(first.id()));
    assertThat(FileFixture.getStatus(worker).usedBytes()).isZero();
  }
}
