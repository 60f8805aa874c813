package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.createSettings;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.cache.HomeRegion;
import org.vikela.core.cache.ImportValue;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestDevice;

class CachingTest {
  @ParameterizedTest
  @CsvSource({
    "lru, 0, AVAILABLE",
    "lfu, 0, AVAILABLE",
    "lru, 1, SAVED",
    "lfu, 1, SAVED",
    "vikela, 0, SAVED"
  })
  void onlyAnUnpinnedBaselineEvictsThePublishersCopy(
      String caching, double pinned, FileState expectedState) {
    FileFixture fixture =
        new FileFixture(
            2,
            createSettings(10 * CHUNK_BYTES, caching, Map.of("caching.pinned_publisher", pinned)));
    TestFile form = fixture.publishFile(fixture.getDevice(0), CHUNK_BYTES);
    requestFile(fixture.getDevice(0), fixture.publishFile(fixture.getDevice(1), 10 * CHUNK_BYTES));

    fixture.network.runSessions(fixture.getDevice(0), fixture.getDevice(1));

    assertThat(getState(fixture.getDevice(0), form)).isEqualTo(expectedState);
  }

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
  void onlyARequestOfTheOwnVillageMakesACopyValuableInACrowd() {
    FileFixture fixture = new FileFixture(6);
    TestDevice carrier = fixture.getDevice(3);
    TestFile local = fixture.publishFile(fixture.getDevice(0), 8 * CHUNK_BYTES);
    TestFile foreign = fixture.publishFile(fixture.getDevice(0), 9 * CHUNK_BYTES);
    fixture.runContact(fixture.getDevice(0), carrier, 500 * Micros.MILLISECOND);
    requestFile(fixture.getDevice(4), local);
    requestFile(fixture.getDevice(1), local);
    requestFile(fixture.getDevice(1), foreign);

    fixture.network.runSessions(fixture.getDevice(4), carrier);
    fixture.network.runFor(Micros.HOUR);
    fixture.network.runSessions(fixture.getDevice(1), carrier);

    assertThat(getImportValue(carrier, local).openRequests()).isGreaterThan(0.5);
    assertThat(getImportValue(carrier, foreign).openRequests()).isZero();
    assertThat(getImportValue(carrier, foreign).forecastRequests()).isStrictlyBetween(0.0, 0.1);
  }

  @Test
  void newsOfARequestLosesItsValueAtTheDeadline() {
    FileFixture fixture = new FileFixture(6);
    TestDevice carrier = fixture.getDevice(3);
    TestDevice requester = fixture.getDevice(4);
    TestFile expiring = fixture.publishFile(fixture.getDevice(0), 8 * CHUNK_BYTES);
    TestFile lasting = fixture.publishFile(fixture.getDevice(0), 9 * CHUNK_BYTES);
    fixture.runContact(fixture.getDevice(0), carrier, 500 * Micros.MILLISECOND);
    requester.call(services -> services.files().requestFile(expiring.id(), 20 * Micros.HOUR));
    requestFile(requester, lasting);
    fixture.network.runSessions(requester, carrier);
    assertThat(getImportValue(carrier, expiring).openRequests()).isStrictlyBetween(0.0, 0.3);

    fixture.network.runFor(Micros.DAY);

    assertThat(getImportValue(carrier, expiring).openRequests()).isZero();
    assertThat(getImportValue(carrier, lasting).openRequests()).isGreaterThan(0.5);
  }

  @Test
  void theNewestRegionLabelSpreadsWithinItsVillageOnly() {
    FileFixture fixture = new FileFixture(6);
    fixture.publishFile(fixture.getDevice(0), 1_000);
    getHomeRegion(fixture.getDevice(1)).recordNews(new HomeRegion.News(9, 100));
    getHomeRegion(fixture.getDevice(0)).recordNews(new HomeRegion.News(7, 0));

    fixture.network.runSessions(
        fixture.getDevice(1), fixture.getDevice(0), fixture.getDevice(2), fixture.getDevice(3));

    assertThat(
            IntStream.range(0, 4)
                .map(index -> getHomeRegion(fixture.getDevice(index)).getNews().label()))
        .containsExactly(7, 7, 7, HomeRegion.UNKNOWN_LABEL);
  }

  private static HomeRegion getHomeRegion(TestDevice device) {
    return device.call(services -> services.files().getBlockExchange().getHomeRegion());
  }

  private static ImportValue getImportValue(TestDevice device, TestFile file) {
    return device.call(
        services ->
            Objects.requireNonNull(
                    services.files().getBlockExchange().findInterest(file.id().word0()))
                .value());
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
