package org.vikela.core.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.crowd.CrowdHints.Contention;
import org.vikela.core.platform.RadioProfile;

class CrowdSurveyTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final long VIDEO_KEY = 0x7_0001_2345L;
  private static final long FORM_KEY = 9;

  private final CrowdSurvey survey = new CrowdSurvey(3, new SplittableRandom(1));

  @Test
  void hintsHaveTheDocumentedLayout() {
    assertThat(CrowdHints.addLinked(CrowdHints.encodeTransfer(2, 2 * MEBIBYTE, 0, 0), true))
        .isEqualTo(0x4d);
    assertThat(CrowdHints.addRequest(CrowdHints.encodeOffer(0x1ffff), 0, VIDEO_KEY, Long.MAX_VALUE))
        .isEqualTo(0xffff_8246_8bf1L);
  }

  @Test
  void startProbabilityFillsTheDeficitOfTheChannels() {
    survey.addHints(0, CrowdHints.encodeTransfer(0, 128 * MEBIBYTE, 0, 0), true);
    survey.addHints(1, CrowdHints.encodeTransfer(1, 32 * MEBIBYTE, 0, 0), true);
    survey.addHints(2, CrowdHints.encodeTransfer(2, 32 * MEBIBYTE, 0, 0), true);
    survey.addHints(3, CrowdHints.encodeTransfer(2, 16 * MEBIBYTE, 0, 0), true);
    survey.addHints(4, CrowdHints.encodeTransfer(4, MEBIBYTE, 0, 0), true);

    assertThat(survey.selectChannel()).isEqualTo(1);
    assertThat(survey.computeStartProbability(0.25, 24 * MEBIBYTE, 64 * MEBIBYTE)).isEqualTo(0.5);
  }

  @Test
  void soleHolderOfAPopularTitleOffersItBeforeAShorterOneWithManyHolders() {
    IntStream.range(0, 8).forEach(index -> addRequest(index, VIDEO_KEY, 64 * MEBIBYTE));
    addRequest(8, VIDEO_KEY, 32 * MEBIBYTE);
    addRequest(9, FORM_KEY, 8 * MEBIBYTE);
    survey.addHints(10, CrowdHints.encodeOffer(CrowdHints.computeTag(FORM_KEY)), true);

    TransferOffer offer =
        survey.selectOffer(
            Map.of(VIDEO_KEY, 64 * MEBIBYTE, FORM_KEY, 8 * MEBIBYTE),
            (titleKey, candidate) -> true);

    assertThat(offer).isEqualTo(new TransferOffer(8, 0x12345, 32 * MEBIBYTE));
    assertThat(survey.computeRequestedShare(Objects.requireNonNull(offer))).isEqualTo(0.9);
    assertThat(survey.computeDeferredShare()).isZero();
  }

  @Test
  void slowSenderRevealsTheLoadOfUnheardSenders() {
    SlowdownMeter meter = new SlowdownMeter(Objects.requireNonNull(RadioProfile.ANDROID.wifi()));
    meter.restartMeter(0);
    assertThat(meter.scaleBacklog(21_000_000, 9_000_000)).isEqualTo(21_000_000);
    assertThat(meter.scaleBacklog(20_000_000, 15_000_000)).isEqualTo(20_000_000);

    long delayBytes = meter.scaleBacklog(15_000_000, 25_000_000);
    survey.addHints(0, CrowdHints.encodeTransfer(0, 15_000_000, delayBytes, 0), true);

    assertThat(delayBytes).isEqualTo(60_000_000);
    // Each of the two idle channels gets two starts, and this one none.
    assertThat(survey.computeStartProbability(1, 64 * MEBIBYTE, 64 * MEBIBYTE)).isEqualTo(4);
  }

  @Test
  void dialProbabilityCountsOnlyFreshLinks() {
    IntStream.range(0, 30)
        .forEach(index -> survey.addHints(index, CrowdHints.addLinked(0, index >= 17), index < 19));

    // A tenth of 100 devices are linked in 5 sessions, so the other 90 start 9.
    assertThat(survey.computeDialProbability(100, 14)).isCloseTo(0.1, within(1e-9));
  }

  private void addRequest(int peerIndex, long titleKey, long missingBytes) {
    survey.addHints(
        peerIndex,
        CrowdHints.addRequest(CrowdHints.encodeIdle(Contention.NONE), 0, titleKey, missingBytes),
        true);
  }
}
