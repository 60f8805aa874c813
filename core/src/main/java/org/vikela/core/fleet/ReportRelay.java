package org.vikela.core.fleet;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Headquarters;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Sessions;
import org.vikela.core.session.Uplink;

/**
 * Decides which reports a peer gets, and takes those of peers. A closer peer gets half of each
 * report's tokens, rounded up, so a report has a fixed number of copies in a network of any size.
 *
 * <p>A device on a battery uses only the sessions that it has anyway. One on mains power also dials
 * its next hop, so that reports cross a LAN or an uplink in seconds.
 */
final class ReportRelay {
  /** The filter of a peer that gets no report. */
  static final Predicate<ReportBuffer.Entry> NO_ENTRY = entry -> false;

  private final Kernel kernel;
  private final Membership membership;
  private final Sessions sessions;
  private final Discovery discovery;
  private final ReportLog log;
  private final List<ReportSource> sources;
  private final Gradient gradient;
  private final ReportBuffer buffer;
  private @Nullable Member headquarters;
  private boolean headquartersRemote;
  private byte @Nullable [] macKey;
  private int nextHopIndex = ReportBuffer.NO_PEER;
  private int nextHopHours = Gradient.NO_ROUTE;
  private long meetingCount;

  ReportRelay(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      ReportLog log,
      List<ReportSource> sources) {
    this.kernel = kernel;
    this.membership = membership;
    this.sessions = sessions;
    this.discovery = discovery;
    this.log = log;
    this.sources = sources;
    gradient = new Gradient(kernel);
    buffer = new ReportBuffer(kernel, membership.getSelf().index());
    membership.addSettingsListener(() -> headquarters = null);
    membership.addListener(
        member -> {
          // Selecting it may read the whole roster, and an ordinary enrolment cannot change it.
          Integer namedIndex = membership.getSettings().headquartersIndex();
          if (headquarters != null
              && (member.enrolment().publisher()
                  || member.index() <= headquarters.index()
                  || namedIndex != null)) {
            headquarters = null;
          }
        });
  }

  ReportBuffer getBuffer() {
    return buffer;
  }

  /** Returns the present headquarters, after discarding what was meant for an earlier one. */
  Member resolveHeadquarters() {
    Member current = headquarters;
    if (current == null) {
      current =
          Objects.requireNonNullElse(
              Headquarters.findDevice(membership.getRoster()), membership.getSelf());
      headquarters = current;
      boolean remote = current.index() != membership.getSelf().index();
      if (remote || headquartersRemote) {
        log.deleteReports();
      }
      headquartersRemote = remote;
      if (gradient.setTarget(current)) {
        macKey = null;
        nextHopIndex = ReportBuffer.NO_PEER;
        buffer.clear();
        sources.forEach(ReportSource::resetInterval);
      }
    }
    return current;
  }

  boolean isHeadquarters(Member member) {
    return member.index() == resolveHeadquarters().index();
  }

  /**
   * Returns the estimate for peers. A device that is short of energy or space attracts no report.
   */
  int getAdvertisedHours() {
    buffer.removeExpiredEntries();
    return isHeadquarters(membership.getSelf()) || (canAffordRelaying() && buffer.hasSpace())
        ? estimateHours()
        : Gradient.NO_ROUTE;
  }

  /**
   * Learns from a peer's estimate, makes the reports that are due, and returns the peer's filter. A
   * {@code metered} peer gets reports only if it is closer.
   */
  Predicate<ReportBuffer.Entry> meetPeer(Member peer, int peerHours, boolean metered) {
    int ownHours = estimateHours();
    boolean closer = peerHours < ownHours;
    gradient.recordMeeting(peerHours);
    if (closer && (peerHours <= nextHopHours || !isNeighbor(nextHopIndex))) {
      nextHopIndex = peer.index();
      nextHopHours = peerHours;
    }
    boolean mainsPowered = kernel.getSettings().isMainsPowered();
    if (mainsPowered && closer && ownHours == Gradient.NO_ROUTE) {
      sessions.reopen(index -> index != peer.index(), Reopening.ROUTINE);
    }
    if (closer && ownHours == Gradient.NO_ROUTE) {
      repeatMeteredMeetings();
    }
    if (isHeadquarters(membership.getSelf()) || (metered && !closer)) {
      return NO_ENTRY;
    } else if (isHeadquarters(peer) && !metered) {
      sources.forEach(ReportSource::resetInterval);
    }
    boolean takesOwn =
        closer
            || (mainsPowered && !isNeighbor(resolveHeadquarters().index()))
            || ownHours == Gradient.NO_ROUTE
            || sources.stream().allMatch(ReportSource::isOverdue);
    Set<Integer> newSubjects = takesOwn ? addOwnReports() : Collections.emptySet();
    if (isHeadquarters(peer)) {
      return entry -> true;
    }
    boolean relays = closer && canAffordRelaying();
    return entry ->
        entry.lastPeerIndex() != peer.index()
            && entry.report().getOriginIndex() != peer.index()
            && (relays || newSubjects.contains(entry.report().subject()));
  }

  /** Takes a report from the peer that {@code entry} names. */
  void acceptEntry(ReportBuffer.Entry entry) {
    boolean stored =
        isHeadquarters(membership.getSelf())
            ? log.addReport(entry.report(), entry.age())
            : !buffer.isOwn(entry) && buffer.addEntry(entry);
    if (stored) {
      kernel.getTransaction().requireCommit();
      if (entry.lastPeerIndex() != nextHopIndex) {
        dialNextHop();
      }
    }
  }

  boolean canDialNextHop() {
    return kernel.getSettings().isMainsPowered() && isNeighbor(nextHopIndex);
  }

  void dialNextHop() {
    if (canDialNextHop()) {
      sessions.reopen(nextHopIndex, Reopening.ROUTINE);
      Uplink uplink = sessions.getUplinks().findUplink(nextHopIndex);
      if (uplink != null) {
        Objects.requireNonNull(uplink.getSession()).requestPoll();
      }
    }
  }

  /** Returns a number that changes whenever the metered sessions should meet their peers again. */
  long getMeetingCount() {
    return meetingCount;
  }

  /** Makes a changed report of this device leave now. */
  void sendOwnReports() {
    meetingCount++;
    dialNextHop();
  }

  private void repeatMeteredMeetings() {
    meetingCount++;
    sessions.getUplinks().pollAll();
  }

  /** Returns the subjects of the reports that were due. */
  private Set<Integer> addOwnReports() {
    Set<Integer> subjects = new HashSet<>();
    int tokenCount = (int) kernel.getPolicies().getValue(Fleet.COPY_LIMIT);
    for (ReportSource source : sources) {
      Report report = source.createDueReport(this::getMacKey);
      if (report != null) {
        buffer.addEntry(
            new ReportBuffer.Entry(
                report,
                Age.ZERO,
                kernel.getClock().getAgeMicros(),
                tokenCount,
                ReportBuffer.NO_PEER));
        subjects.add(report.subject());
      }
    }
    return subjects;
  }

  private byte[] getMacKey() {
    if (macKey == null) {
      macKey = Report.deriveKey(membership, resolveHeadquarters());
    }
    return macKey;
  }

  private int estimateHours() {
    return isHeadquarters(membership.getSelf()) ? 0 : gradient.estimateHours();
  }

  private boolean isNeighbor(int memberIndex) {
    return sessions.getNeighborhood().findNeighbor(memberIndex) != null
        || sessions.getUplinks().findUplink(memberIndex) != null;
  }

  private boolean canAffordRelaying() {
    return discovery.hasSpareEnergy(EnergyUse.ROUTINE_NOTES);
  }
}
