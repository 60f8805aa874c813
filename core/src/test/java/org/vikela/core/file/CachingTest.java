package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.createSettings;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestDevice;

class CachingTest {
  @Test
  void carrierPrefersTheTitleThatItsVillageLacks() {
    FileFixture fixture = new FileFixture(6);
    TestDevice publisher = fixture.getDevice(0);
    TestDevice carrier = fixture.getDevice(3);
    TestFile present = fixture.publishFile(publisher, 8 * CHUNK_BYTES);
    fixture.network.runSessions(publisher, fixture.getDevice(4));
    fixture.runContact(fixture.getDevice(4), carrier, 2 * Micros.SECOND);
    TestFile absent = fixture.publishFile(publisher, 10 * CHUNK_BYTES);

    fixture.runContact(carrier, publisher, 12 * Micros.SECOND);

    assertContent(carrier, absent);
    assertThat(getState(carrier, present)).isEqualTo(FileState.PARTIAL);
  }

  @Test
  void carrierFetchesATitleWhoseRequestItHeardSecondHand() {
    FileFixture fixture = new FileFixture(6);
    TestDevice publisher = fixture.getDevice(0);
    TestDevice carrier = fixture.getDevice(3);
    TestDevice requester = fixture.getDevice(5);
    List<TestFile> titles =
        IntStream.range(0, 10)
            .mapToObj(index -> fixture.publishFile(publisher, 20 * CHUNK_BYTES + index))
            .toList();
    fixture.runContact(publisher, requester, 500 * Micros.MILLISECOND);
    requestFile(requester, titles.get(9));
    fixture.network.runSessions(requester, fixture.getDevice(4), carrier);

    fixture.runContact(carrier, publisher, 25 * Micros.SECOND);
    fixture.network.runSessions(carrier, fixture.getDevice(4), requester);

    assertContent(requester, titles.get(9));
  }

  @Test
  void largeVictimSparesTheSmallOnesThatWereUsedEarlier() {
    FileFixture fixture = new FileFixture(3);
    TestDevice publisher = fixture.getDevice(0);
    TestDevice holder = fixture.getDevice(1);
    holder.setSettings(createSettings(10 * CHUNK_BYTES));
    holder.boot();
    List<TestFile> files =
        List.of(
            fixture.publishFile(publisher, 40_000),
            fixture.publishFile(publisher, 9 * CHUNK_BYTES));
    fixture.network.runSessions(publisher, fixture.getDevice(2));
    for (TestFile file : files) {
      requestFile(holder, file);
      fixture.network.runSessions(fixture.getDevice(2), holder);
      fixture.network.runFor(25 * Micros.HOUR);
    }

    TestFile video = fixture.publishFile(publisher, 8 * CHUNK_BYTES);
    requestFile(holder, video);
    fixture.network.runSessions(publisher, holder);

    assertContent(holder, video);
    assertContent(holder, files.get(0));
  }

  @Test
  void cacheShrinksToALowerLimit() {
    FileFixture fixture = new FileFixture(3);
    TestDevice publisher = fixture.getDevice(0);
    TestDevice holder = fixture.getDevice(1);
    IntStream.range(0, 4).forEach(index -> fixture.publishFile(publisher, CHUNK_BYTES));
    fixture.network.runSessions(publisher, fixture.getDevice(2), holder);

    holder.setSettings(createSettings(2 * CHUNK_BYTES));
    holder.boot();
    fixture.network.runSessions(publisher, holder, publisher, holder);

    assertThat(getStatus(holder).usedBytes()).isEqualTo(2 * CHUNK_BYTES);
  }
}
