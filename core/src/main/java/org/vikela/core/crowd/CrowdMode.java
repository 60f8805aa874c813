package org.vikela.core.crowd;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.file.transfer.UnicastGate;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Neighbor;
import org.vikela.core.session.PartnerPolicy;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Moves a device into and out of crowds, and restricts its sessions and downloads while in one. */
final class CrowdMode implements Protocol, PartnerPolicy, UnicastGate {
  /** Above the size at which members leave, so that a crowd that has thinned stays dissolved. */
  private static final int MIN_JOINED_SIZE = 9;

  /** A requested file this small is not worth an assignment. */
  private static final long MAX_UNSCHEDULED_BYTES = 1 << 20;

  /**
   * A download from before joining is closed after this time, in which its session's notes move.
   */
  private static final long DOWNLOAD_TIMEOUT_MICROS = 3 * Micros.SECOND;

  private final CrowdContext context;
  private final Crowd.Features features;
  private final CrowdDetector detector;
  private final Set<Session> unscheduledDownloads = new LinkedHashSet<>();

  /** The peers that were dialed from outside a crowd, and whose sessions have not opened. */
  private final Set<Integer> dialedPeers = new HashSet<>();

  private final Timers.Timer downloadTimer;
  private @Nullable Participation participation;

  CrowdMode(CrowdContext context, Crowd.Features features) {
    this.context = context;
    this.features = features;
    downloadTimer =
        context
            .kernel()
            .getTimers()
            .createTimer(() -> unscheduledDownloads.forEach(Session::close));
    detector = new CrowdDetector(context, this::joinCrowd);
  }

  @Nullable CrowdHeader findHeader() {
    return participation == null ? null : participation.getHeader();
  }

  /** Runs {@code action} if the device is in a crowd. */
  void withTraffic(Consumer<Traffic> action) {
    if (participation != null) {
      action.accept(participation.getTraffic());
    }
  }

  void onNeighborHeard(Neighbor neighbor) {
    Attendee attendee = Attendee.decode(neighbor);
    Participation current = participation;
    if (current == null) {
      if (attendee != null && attendee.header().crowdSize() >= MIN_JOINED_SIZE) {
        joinCrowd(attendee.header()).onAttendeeHeard(attendee);
      } else {
        detector.onNeighborHeard();
      }
    } else if (attendee == null) {
      current.onOutsiderHeard(neighbor);
    } else if (!current.onAttendeeHeard(attendee)) {
      current.close();
      joinCrowd(attendee.header()).redirectMembersOf(current);
    }
  }

  @Override
  public boolean shouldConnect(Neighbor neighbor, boolean reopening) {
    if (context.sessions().getLinkCount() == 0) {
      dialedPeers.clear();
    }
    if (isOutsideCrowd()) {
      dialedPeers.add(neighbor.member().index());
    }
    return isOutsideCrowd();
  }

  @Override
  public boolean shouldDownload(Session session, FileInterest interest) {
    if (isOutsideCrowd()) {
      unscheduledDownloads.add(session);
      return true;
    }
    return isUnscheduled(interest)
        || (participation != null
            && participation
                .getTraffic()
                .getRunner()
                .isDownloadAssigned(session.getPeer().index(), interest.key()));
  }

  /**
   * Beacons carry the inventories; a village still needs its own evidence of custody and demand.
   */
  @Override
  public boolean needsSummaries(Session session) {
    Member peer = session.getPeer();
    return participation == null
        || peer.villageIndex() == context.membership().getSelf().villageIndex()
        || participation.getTraffic().getRunner().isPeerAssigned(peer.index())
        || hasUnscheduledRequest();
  }

  @Override
  public double getServingJoules() {
    return participation == null ? 0 : participation.getTraffic().getDownloads().getServingJoules();
  }

  @Override
  public double getOwnRequestJoules() {
    return participation == null ? 0 : context.budget().getOwnRequestJoules();
  }

  @Override
  public Conversation open(Session session) {
    sendInvitation(session);
    // Many devices that arrive together dial each other before they have counted their neighbors.
    if (dialedPeers.remove(session.getPeer().index())
        && session.isInitiator()
        && !isOutsideCrowd()) {
      session.close();
    }
    return new Conversation() {
      @Override
      public void onMessage(ByteReader message) {
        CrowdHeader invitation = CrowdHeader.read(message);
        if (participation == null && invitation.crowdSize() >= MIN_JOINED_SIZE) {
          joinCrowd(invitation);
        }
      }

      @Override
      public void onClosed(boolean acknowledged) {
        unscheduledDownloads.remove(session);
        if (participation != null && acknowledged) {
          participation.onSessionCompleted(session.getPeer());
        }
      }
    };
  }

  /** Sends the header to a peer last heard outside a crowd, with the phase on the peer's clock. */
  private void sendInvitation(Session session) {
    if (participation == null) {
      return;
    }
    Neighbor peer = context.sessions().getNeighborhood().findNeighbor(session.getPeer().index());
    if (peer != null && !Attendee.isInCrowd(peer)) {
      long offsetMicros = peer.beacon().senderMicros() - peer.beacon().receiverMicros();
      session.send(
          Channel.CROWD,
          participation.getHeader().shiftPhase(offsetMicros).write(new ByteWriter()));
    }
  }

  private Participation joinCrowd(CrowdHeader header) {
    detector.reset();
    Participation joined = new Participation(context, features, header, this::leaveCrowd);
    participation = joined;
    context.sessions().getOpenSessions().forEach(this::sendInvitation);
    if (!unscheduledDownloads.isEmpty()) {
      downloadTimer.scheduleAfter(DOWNLOAD_TIMEOUT_MICROS);
    }
    return joined;
  }

  private boolean hasUnscheduledRequest() {
    BlockExchange blocks = features.files().getBlockExchange();
    return blocks.listRequestedKeys().stream()
        .anyMatch(key -> isUnscheduled(blocks.findInterest(key)));
  }

  private static boolean isUnscheduled(@Nullable FileInterest interest) {
    return interest != null
        && interest.use() == EnergyUse.REQUESTED_FILES
        && interest.missingBytes() <= MAX_UNSCHEDULED_BYTES;
  }

  private boolean isOutsideCrowd() {
    return participation == null && !detector.isScanning();
  }

  private void leaveCrowd() {
    Objects.requireNonNull(participation).close();
    participation = null;
    detector.reset();
  }
}
