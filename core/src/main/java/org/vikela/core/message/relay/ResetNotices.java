package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Ends the streams that fencing, replacement or revocation made undeliverable. A notice is an
 * {@link Announcement} for one village: the fenced device's own, that of a destination of its
 * notes, or that of a sender whose stale note was seen. It travels toward that village and floods
 * only there. A facility member's own notice floods every village, as any sender may have a note
 * that only her disk held.
 *
 * <p>Its content is the signature's first 4 bytes XOR the village index, then the announcement.
 */
public final class ResetNotices implements Topic {
  private static final int MAX_NOTICES = 4_096;

  private final RumorLog log;
  private final Membership membership;
  private final Incarnations incarnations;
  private final CopyBuffer buffer;
  private final Outbox outbox;
  private final ChangeQueue changes;
  private final DeviceClock clock;
  private final Transaction transaction;
  private final Timers.Timer purgeTimer;
  private IntConsumer fenceListener = deviceIndex -> {};

  ResetNotices(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      CopyBuffer buffer,
      Outbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, MessageTables.RESET_NOTICE, MAX_NOTICES);
    this.membership = membership;
    this.incarnations = incarnations;
    this.buffer = buffer;
    this.outbox = outbox;
    this.changes = changes;
    clock = kernel.getClock();
    transaction = kernel.getTransaction();
    purgeTimer = kernel.getTimers().createTimer(this::purgeUndeliverable);
    purgeTimer.scheduleAfter(0);
    membership.addListener(this::onMemberChanged);
    if (kernel.isFencedAtBoot()) {
      addNotice(incarnations.getOwnAnnouncement(), membership.getSelf());
      // The authors of the statuses that this disk has lost send them again.
      outbox.getStatusSupport().listDestinations().stream()
          .flatMap(destination -> membership.listRecipients(destination).stream())
          .map(membership::findMember)
          .filter(Objects::nonNull)
          .forEach(author -> addNotice(incarnations.getOwnAnnouncement(), author));
    }
  }

  @Override
  public int getCode() {
    return 1;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor notice) {
    return true;
  }

  @Override
  public boolean shouldForward(Rumor notice, Member peer, PeerRoute route) {
    return Topic.leadsToVillageOf(membership.findMember(notice.getTarget()), peer, route)
        || isForEveryVillage(notice);
  }

  @Override
  public boolean isForEveryVillage(Rumor notice) {
    int target = notice.getTarget();
    return decodeNotice(notice).deviceIndex() == target
        && !membership.listFacilities(target).isEmpty();
  }

  @Override
  public void writeAge(Rumor notice, ByteWriter writer) {
    Announcement announcement = decodeNotice(notice);
    Announcement latest = incarnations.findAnnouncement(announcement.deviceIndex());
    boolean ageKnown = latest != null && latest.incarnation() >= announcement.incarnation();
    writer.writeVarint(ageKnown ? incarnations.getFenceAgeSeconds(announcement.deviceIndex()) : 0);
  }

  @Override
  public int readAgeSeconds(ByteReader reader) {
    return reader.readBounded(Integer.MAX_VALUE);
  }

  @Override
  public void accept(Rumor notice, int ageSeconds) {
    Announcement announcement = decodeNotice(notice);
    acceptAnnouncement(announcement, ageSeconds);
    Announcement verified = incarnations.findAnnouncement(announcement.deviceIndex());
    Member target = membership.findMember(notice.getTarget());
    if (verified != null
        && target != null
        && Arrays.equals(encodeNotice(verified, target), notice.getContent())) {
      spreadNotice(notice);
    }
  }

  /** Passes each other device whose new incarnation becomes known to {@code listener}. */
  void addFenceListener(IntConsumer listener) {
    fenceListener = fenceListener.andThen(listener);
  }

  /** Verifies {@code announcement} and, if it is news, ends the streams to older incarnations. */
  public void acceptAnnouncement(Announcement announcement, int ageSeconds) {
    if (incarnations.accept(announcement, ageSeconds)) {
      outbox.readdressNotes(
          Objects.requireNonNull(membership.findMember(announcement.deviceIndex())));
      purgeUndeliverable();
      fenceListener.accept(announcement.deviceIndex());
      for (Member facility : membership.listFacilities(announcement.deviceIndex())) {
        rerouteCopies(facility);
      }
      outbox.getFacilities().getWarnedNotes().markAllUnsettled();
    }
  }

  /**
   * Returns the recently fenced devices that are a facility's only member. A peer must hear of that
   * before it gets one of their receipts, which would delete its copy.
   */
  public List<Integer> listFencedSoleMembers() {
    return log.listLearnedWithin(Long.MAX_VALUE).stream()
        .map(Rumor::getTarget)
        .filter(
            target ->
                membership.listFacilities(target).stream()
                    .anyMatch(facility -> membership.listRecipients(facility.index()).size() == 1))
        .collect(Collectors.toList());
  }

  /**
   * Tells the village of a facility's live {@code note} of this member's recent fence. The member
   * cannot know whose notes it lost, but their senders probably live where the others come from.
   */
  void announceFence(AppendedNote note) {
    int selfIndex = membership.getSelf().index();
    Member sender = membership.findMember(note.stream().sender());
    if (sender != null
        && note.stream().destination() != selfIndex
        && note.remainingMicros() > 0
        && incarnations.mayBeFencedSince(
            selfIndex, clock.getAgeMicros() - SecondReceipt.GRACE_MICROS)) {
      addNotice(incarnations.getOwnAnnouncement(), sender);
    }
  }

  /** Reports own notes, and drops relayed ones, that can no longer be delivered. */
  private void purgeUndeliverable() {
    List<Copy> copies =
        buffer.listCopies(
            copy ->
                incarnations.findUndeliverableReason(copy.getStream()) != null
                    && !outbox.isReaddressingScheduled(copy));
    Collections.reverse(copies);
    if (copies.size() > MessageTables.MAX_NOTES_PER_COMMIT) {
      copies = copies.subList(0, MessageTables.MAX_NOTES_PER_COMMIT);
      transaction.requireCommit();
      purgeTimer.scheduleAfter(Micros.MILLISECOND);
    }
    for (Copy copy : copies) {
      UndeliverableReason reason = checkStream(copy.getStream());
      if (reason != null && buffer.isOwn(copy)) {
        outbox.reportUndeliverable(copy, reason);
      } else if (reason != null) {
        buffer.discardCopy(copy);
      }
    }
  }

  /** Returns why {@code stream} has ended, if it has, and sends its sender a notice of a reset. */
  @Nullable UndeliverableReason checkStream(StreamId stream) {
    UndeliverableReason reason = incarnations.findUndeliverableReason(stream);
    if (reason == UndeliverableReason.DESTINATION_RESET) {
      Announcement announcement = incarnations.findAnnouncement(stream.destination());
      Member sender = membership.findMember(stream.sender());
      if (announcement != null && sender != null) {
        addNotice(announcement, sender);
      }
    }
    return reason;
  }

  private void onMemberChanged(Member member) {
    boolean hadLaterHandset =
        membership.findHandset(member.index(), Member.getFirstIncarnationOf(1)) != null;
    if (member.revoked() || member.generation() > 0 || hadLaterHandset) {
      purgeUndeliverable();
    }
    if (member.isFacility()) {
      rerouteCopies(member);
    }
  }

  /** Offers again the copies of the notes that {@code facility} may have lost with a member. */
  private void rerouteCopies(Member facility) {
    new ArrayList<>(buffer.getCopies(facility.index())).forEach(buffer::requeueCopy);
  }

  private void addNotice(Announcement announcement, Member target) {
    spreadNotice(new Rumor(encodeNotice(announcement, target), target.index(), true));
  }

  /** A new notice asks for sessions, as the copy that it replaces would have. */
  private void spreadNotice(Rumor notice) {
    if (log.add(notice)) {
      changes.addRumor(notice);
    }
  }

  private static Announcement decodeNotice(Rumor notice) {
    ByteReader content = new ByteReader(notice.getContent());
    content.readInt();
    return Announcement.read(content);
  }

  /** A notice starts with an id prefix that is specific to the announcement and the village. */
  private static byte[] encodeNotice(Announcement announcement, Member target) {
    int idPrefix = new ByteReader(announcement.signature()).readInt() ^ target.villageIndex();
    return announcement.write(new ByteWriter().writeInt(idPrefix)).toByteArray();
  }
}
