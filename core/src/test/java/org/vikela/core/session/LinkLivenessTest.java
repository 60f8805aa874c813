package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.file.model.FileId;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** An urgent note waits for its own bytes, and not for links, dials or timeouts of other work. */
class LinkLivenessTest {
  private static final int SITE_BYTES_PER_SECOND = 2_000;

  /** Lasts over 15 minutes at {@link #SITE_BYTES_PER_SECOND}. */
  private static final int VIDEO_BYTES = 2 << 20;

  /** Every site downloads from the hub, which has fewer links than sites. */
  @ParameterizedTest
  @CsvSource({
    "true, 32, 40, 20",
    "true, 3, 14, 20",
    "true, 3, 3, 20",
    "false, 32, 40, 60",
    "false, 8, 14, 60",
    "false, 3, 3, 60"
  })
  void urgentNotesCrossAHubWhoseSitesAllDownload(
      boolean uplink, int maxLinks, int siteCount, int timeoutSeconds) {
    TestNetwork network = createNetwork(2 + siteCount, maxLinks, SITE_BYTES_PER_SECOND);
    TestDevice hub = network.getDevice(0);
    TestDevice clinic = network.getDevice(1);
    List<TestDevice> sites = network.getDevices().subList(2, 2 + siteCount);
    for (TestDevice peer : network.getDevices().subList(1, 2 + siteCount)) {
      startContact(network, hub, peer, uplink);
    }
    network.runFor(5 * Micros.MINUTE);
    FileId video =
        hub.call(services -> TestApp.publishFile(services, new byte[VIDEO_BYTES], Micros.DAY));
    sites.forEach(site -> site.call(services -> services.files().requestFile(video, Micros.DAY)));
    network.runFor(2 * Micros.MINUTE);
    SplittableRandom random = new SplittableRandom(siteCount);

    for (int noteCount = 1; noteCount <= 6; noteCount++) {
      assertThat(network.getRadio().getLinkCount())
          .as("downloads in progress")
          .isGreaterThanOrEqualTo(uplink ? siteCount : maxLinks - 1);
      TestApp.sendNote(sites.get(random.nextInt(siteCount)), clinic, "referral", Priority.URGENT);
      network.runFor(timeoutSeconds * Micros.SECOND);

      assertThat(TestApp.readTexts(clinic)).hasSize(noteCount);
    }
  }

  @Test
  void dialsOfUnreachableSitesDelayNoOtherUplink() {
    TestNetwork network = createNetwork(12, 32, 1_000_000);
    TestDevice hub = network.getDevice(0);
    TestDevice clinic = network.getDevice(11);
    network.getDevices().subList(1, 12).forEach(peer -> network.getRadio().startUplink(hub, peer));
    network.runFor(5 * Micros.MINUTE);
    for (TestDevice site : network.getDevices().subList(1, 11)) {
      network.getRadio().endContactSilently(hub, site);
      TestApp.sendNote(hub, site, "alert", Priority.URGENT);
    }
    network.runFor(100 * Micros.MILLISECOND);

    TestApp.sendNote(hub, clinic, "referral", Priority.URGENT);
    network.runFor(RadioProfile.ANDROID.link().dial().micros() + Micros.SECOND);

    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  @ParameterizedTest
  @CsvSource({"true, 150, 5000", "true, 150, 65536", "false, 1000, 65536", "false, 3, 100"})
  void noteCrossesALinkOfAnyRate(boolean uplink, int bytesPerSecond, int bodyBytes) {
    TestNetwork network = createNetwork(2, 32, bytesPerSecond);
    TestDevice clinic = network.getDevice(1);
    TestApp.sendNote(network.getDevice(0), clinic, "x".repeat(bodyBytes), Priority.URGENT);
    startContact(network, network.getDevice(0), clinic, uplink);

    network.runFor((10 + (bodyBytes + 3_000L) / bytesPerSecond) * Micros.SECOND);

    assertThat(TestApp.readTexts(clinic)).hasSize(1);
  }

  /** The dial takes 3 s of each contact, and as much of each gap. */
  @Test
  void everyShortContactWithABacklogMovesNotes() {
    TestNetwork network = createNetwork(2, 32, 12_000);
    TestDevice worker = network.getDevice(0);
    TestDevice clinic = network.getDevice(1);
    for (int index = 0; index < 600; index++) {
      TestApp.sendNote(worker, clinic, "x".repeat(3_000));
    }
    network.runFor(Micros.MINUTE);

    for (int contact = 0; contact < 20; contact++) {
      long startCount = TestApp.getStatistics(clinic).inboxCount();
      network.getRadio().startContact(worker, clinic);
      network.runFor(7 * Micros.SECOND);
      network.getRadio().endContact(worker, clinic);
      network.runFor(5 * Micros.SECOND);

      assertThat(TestApp.getStatistics(clinic).inboxCount())
          .as("contact %d", contact)
          .isGreaterThan(startCount);
    }
  }

  /** Each end has one link, and the notes take three time slices. */
  @ParameterizedTest
  @CsvSource({"URGENT, false", "ROUTINE, true"})
  void onlyUrgentNotesKeepTheLastLink(Priority priority, boolean expectedPreempted) {
    TestNetwork network = createNetwork(2, 1, 2_000);
    TestDevice clinic = network.getDevice(1);
    for (int index = 0; index < 25; index++) {
      TestApp.sendNote(network.getDevice(0), clinic, "x".repeat(3_000), priority);
    }

    network.runSessions(network.getDevice(0), clinic);

    assertThat(TestApp.readTexts(clinic).size() < 25).isEqualTo(expectedPreempted);
  }

  /** Each contact is shorter than a time slice. */
  @Test
  void receiverThatStoredNotesDialsInEveryShortContact() {
    TestNetwork network = createNetwork(2, 32, 12_000);
    TestDevice worker = network.getDevice(0);
    TestDevice clinic = network.getDevice(1);
    for (int index = 0; index < 600; index++) {
      TestApp.sendNote(worker, clinic, "x".repeat(3_000));
    }
    List<TestDevice> dialers = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onRadioCommand(TestDevice device, RadioCommand command) {
            if (command instanceof RadioCommand.Connect) {
              dialers.add(device);
            }
          }
        });
    for (int contact = 0; contact < 20; contact++) {
      dialers.clear();
      network.getRadio().startContact(worker, clinic);
      network.runFor(7 * Micros.SECOND);
      network.getRadio().endContact(worker, clinic);
      network.runFor(5 * Micros.SECOND);

      assertThat(dialers).as("contact %d", contact).contains(clinic);
    }
  }

  private static void startContact(
      TestNetwork network, TestDevice first, TestDevice second, boolean uplink) {
    if (uplink) {
      network.getRadio().startUplink(first, second);
    } else {
      network.getRadio().startContact(first, second);
    }
  }

  /** Creates devices with the LAN's profile, but for {@code maxLinks}. */
  private static TestNetwork createNetwork(int deviceCount, int maxLinks, int bytesPerSecond) {
    RadioProfile lan = RadioProfile.LAN;
    RadioProfile.Link link = lan.link();
    RadioProfile profile =
        new RadioProfile(
            lan.advert(),
            lan.scan(),
            lan.cpu(),
            new RadioProfile.Link(
                link.dial(),
                link.addressTtlMicros(),
                maxLinks,
                link.idleWatts(),
                link.busyWatts(),
                link.bytesPerSecond(),
                link.sharedRateFactor(),
                link.frameOverheadMicros(),
                link.latencyMicros(),
                link.lossTimeoutMicros()),
            null,
            lan.budget());
    TestNetwork network = new TestNetwork(1, deviceCount, TestSettings.create(profile));
    network.getDevices().forEach(device -> device.setRemainingJoules(lan.budget().joules()));
    network.getDevices().forEach(TestDevice::boot);
    network.getRadio().setMaxLinks(maxLinks);
    network.getRadio().setBaseBytesPerSecond(bytesPerSecond);
    return network;
  }
}
