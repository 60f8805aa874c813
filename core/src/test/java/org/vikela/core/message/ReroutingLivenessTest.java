package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;

/**
 * Whichever holders a facility loses, and wherever the tokens are, every note and fragment that its
 * sender still has follows a live path to a member.
 */
class ReroutingLivenessTest extends FacilityFixture {
  private static final long TIMEOUT_MICROS = 15 * Micros.MINUTE;

  private final List<Long> messageIds = new ArrayList<>();
  private final List<Attachment> photos = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("rerouting.seed_count", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyCopyFollowsALivePathAfterItsHolderIsLost(long seed) {
    random = new SplittableRandom(seed);
    addMember(newNurse);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    sendBacklog();
    distributeTokens();
    deliverTo(dayNurse);
    loseTokens();
    loseDisk(dayNurse);
    TestDevice member = nightNurse;
    if (random.nextBoolean()) {
      // The attempts back off while only one member has the copies, and then she is lost or absent.
      setChainConnected(nightNurse, true);
      network.runFor(random.nextLong(Micros.MINUTE, 6 * Micros.HOUR));
      setChainConnected(nightNurse, false);
      network.runFor(5 * Micros.MINUTE);
      if (random.nextBoolean()) {
        loseDisk(nightNurse);
      }
      member = newNurse;
    }

    assertBacklogArrives(member);
  }

  /** The sender has spare tokens, but gives none to a next hop that holds one. */
  @Test
  void pinnedFragmentsBeyondOneAttemptFollowALivePath() {
    addMember(newNurse);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    photos.add(TestAttachments.createPhoto("wound.jpg", 300_000));
    messageIds.add(TestAttachments.sendReferral(worker, CLINIC, photos.get(0)));
    worker.call(services -> TestHandovers.startHandover(services, carrier));
    network.runSessions(worker, carrier);
    for (int count = 0; count < 2; count++) {
      network.runSessions(carrier, secondCarrier);
      wipeAndPushRoster(secondCarrier);
    }
    network.runSessions(dayNurse, carrier);
    removeMember(dayNurse, secondCarrier);

    assertBacklogArrives(nightNurse);
  }

  private void assertBacklogArrives(TestDevice member) {
    setChainConnected(member, true);
    network.runFor(TIMEOUT_MICROS);

    assertThat(TestApp.readInbox(member))
        .filteredOn(entry -> entry.message() != null)
        .extracting(entry -> entry.messageId())
        .containsExactlyInAnyOrderElementsOf(messageIds);
    List<AttachmentList.Item> items = TestAttachments.listReceived(member);
    assertThat(items).hasSameSizeAs(photos);
    for (Attachment photo : photos) {
      AttachmentList.Item item =
          items.stream()
              .filter(candidate -> candidate.descriptor().equals(photo.getDescriptor()))
              .findFirst()
              .orElseThrow();
      assertThat(item.transferredBytes())
          .as(item.descriptor().name())
          .isEqualTo(photo.getContent().length);
      assertThat(TestAttachments.readContent(member, item.id())).isEqualTo(photo.getContent());
    }
  }

  private void sendBacklog() {
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      if (random.nextBoolean()) {
        Attachment photo = TestAttachments.createPhoto(count + ".jpg", random.nextInt(1, 400_000));
        photos.add(photo);
        messageIds.add(TestAttachments.sendReferral(worker, CLINIC, photo));
      } else {
        String text = "x".repeat(random.nextInt(1, 60_000));
        messageIds.add(sendNote(worker, text, Priority.ROUTINE, 7 * Micros.DAY));
      }
    }
    messageIds.add(TestAttachments.sendReferral(worker, CLINIC));
  }

  /** Leaves the first carrier with no token, spare ones or a pinned one. */
  private void distributeTokens() {
    if (random.nextBoolean()) {
      worker.call(services -> TestHandovers.startHandover(services, carrier));
      network.runSessions(worker, carrier);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      network.runSessions(carrier, secondCarrier);
      wipeAndPushRoster(secondCarrier);
    }
  }

  private void loseTokens() {
    if (random.nextInt(3) == 0) {
      wipeAndPushRoster(carrier);
    }
    if (random.nextInt(3) > 0) {
      wipeAndPushRoster(secondCarrier);
    }
    if (random.nextBoolean()) {
      MemoryStore snapshot = worker.getStore().takeSnapshot();
      worker.getCounter().writeRecords(new byte[0]);
      NoteFixture.restoreAndBoot(worker, snapshot);
    }
  }

  private void wipeAndPushRoster(TestDevice device) {
    wipeDevice(device);
    authority.pushRoster(device);
  }

  /** Delivers all of the backlog, or a part, and lets the receipts reach some of the carriers. */
  private void deliverTo(TestDevice member) {
    network.getRadio().startContact(worker, member);
    network.runFor(random.nextLong(Micros.SECOND, Micros.MINUTE));
    network.getRadio().endContact(worker, member);
    network.runFor(5 * Micros.MINUTE);
    if (random.nextBoolean()) {
      network.runSessions(worker, carrier, secondCarrier);
    }
  }

  /** Only the last carrier of the chain learns of the loss. */
  private void loseDisk(TestDevice member) {
    switch (random.nextInt(3)) {
      case 0 -> removeMember(member, secondCarrier);
      case 1 -> authority.revokeDevice(member, secondCarrier);
      default -> {
        wipeAndPushRoster(member);
        network.runSessions(member, secondCarrier);
      }
    }
  }

  private void setChainConnected(TestDevice member, boolean connected) {
    List<TestDevice> chain = List.of(worker, carrier, secondCarrier, member);
    for (int index = 1; index < chain.size(); index++) {
      if (connected) {
        network.getRadio().startContact(chain.get(index - 1), chain.get(index));
      } else {
        network.getRadio().endContact(chain.get(index - 1), chain.get(index));
      }
    }
  }
}
