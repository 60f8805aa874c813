package org.vikela.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.discovery.AdvertCodec;
import org.vikela.core.file.FileInspector;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.session.PlaintextFilter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestRouters;

/** Replays the stored inputs; with {@code JAZZER_FUZZ=1}, fuzzes the one selected method. */
class RadioInputFuzzTest {
  private static final List<String> ROUTERS = List.of(Policies.OWN, TestRouters.CLIMB);
  private static final int CROWD_SIZE = 20;
  private static final int DISTINCT_HINT_COUNT = 7;

  @FuzzTest
  void survivesMessagesFromEnrolledPeer(FuzzedDataProvider data) {
    FuzzFixture fixture = openLink(data);
    MessageEdits edits = new MessageEdits(data);
    fixture
        .network
        .getRadio()
        .setFrameFilter(
            new PlaintextFilter(fixture.hostile, fixture.victim, edits::editSessionPlaintext));
    fixture.assertVictimIntact();
  }

  @FuzzTest
  void survivesAlteredFrames(FuzzedDataProvider data) {
    FuzzFixture fixture = openLink(data);
    boolean withKeys = data.consumeBoolean();
    MessageEdits edits = new MessageEdits(data);
    fixture
        .network
        .getRadio()
        .setFrameFilter(
            withKeys
                ? new PlaintextFilter(fixture.hostile, fixture.victim, edits::editFrame)
                : (sender, frame) -> edits.editFrame(frame));
    fixture.assertVictimIntact();
  }

  @FuzzTest
  void survivesAlteredAdverts(FuzzedDataProvider data) {
    FuzzFixture fixture = new FuzzFixture(Policies.OWN);

    MessageEdits edits = new MessageEdits(data);
    byte[] advert = fixture.network.getRadio().getAdverts().getAdvert(fixture.hostile).payload();
    int address = fixture.hostile.getIndex();
    for (int index = 0; index < 8; index++) {
      fixture.victim.deliverEvent(new RadioEvent.AdvertHeard(address, edits.editFrame(advert)));
      fixture.network.runFor(index * Micros.HOUR);
    }
    fixture.assertVictimIntact();
  }

  /** An altered advert fails its MAC, so only sealed ones reach the policies that read hints. */
  @FuzzTest
  void survivesHintsFromEnrolledCrowd(FuzzedDataProvider data) {
    FuzzFixture fixture = new FuzzFixture(Policies.OWN, CROWD_SIZE);
    long[] hints = Arrays.copyOf(data.consumeLongs(DISTINCT_HINT_COUNT), DISTINCT_HINT_COUNT);
    for (int round = 0; round < DISTINCT_HINT_COUNT; round++) {
      for (TestDevice device : fixture.network.getDevices()) {
        long hint = hints[round * (device.getIndex() + 1) % DISTINCT_HINT_COUNT];
        byte[] advert =
            device.read(
                services ->
                    new AdvertCodec(
                            services.membership(), Internals.getKernel(services).getEntropy())
                        .sealAdvert(hint));
        fixture.victim.deliverEvent(new RadioEvent.AdvertHeard(device.getIndex(), advert));
      }
      if (round == 1) {
        fixture.network.getRadio().startContact(fixture.hostile, fixture.victim);
      }
      fixture.network.runFor(10 * Micros.SECOND);
    }
    fixture.assertVictimIntact();
  }

  @Test
  void uneditedSessionPassesThroughTheFilter() {
    FuzzFixture fixture = new FuzzFixture(Policies.OWN);
    fixture
        .network
        .getRadio()
        .setFrameFilter(
            new PlaintextFilter(fixture.hostile, fixture.victim, plaintext -> plaintext));
    fixture.network.runSessions(fixture.hostile, fixture.victim);
    assertThat(TestApp.readTexts(fixture.victim)).containsExactly("first", "second");
    assertThat(FileInspector.listFiles(fixture.victim.getStore()))
        .hasSize(2)
        .allMatch(StoredFile::complete);
  }

  private static FuzzFixture openLink(FuzzedDataProvider data) {
    FuzzFixture fixture = new FuzzFixture(data.pickValue(ROUTERS));
    if (data.consumeBoolean()) {
      fixture.network.getRadio().openLink(fixture.victim, fixture.hostile);
    } else {
      fixture.network.getRadio().openLink(fixture.hostile, fixture.victim);
    }
    return fixture;
  }
}
