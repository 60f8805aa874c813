package org.vikela.core.message.incarnation;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The latest verified announcement of each device, {@link #MAX_ANNOUNCEMENTS} at most. Forgetting
 * one costs at worst a note that is reported undeliverable.
 */
public final class Incarnations {
  private static final int MAX_ANNOUNCEMENTS = 4_096;

  private final Kernel kernel;
  private final Membership membership;
  private final Map<Integer, Announcement> announcements = new LinkedHashMap<>();
  private @Nullable Announcement ownAnnouncement;

  public Incarnations(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    kernel
        .getTransaction()
        .getCommitted()
        .scan(
            MessageTables.ANNOUNCEMENT,
            (key, row) -> {
              Announcement announcement = Announcement.read(new ByteReader(row));
              announcements.put(announcement.deviceIndex(), announcement);
            });
  }

  /** Returns the highest incarnation that {@code member} is known to have had. */
  public long getIncarnation(Member member) {
    if (member.index() == membership.getSelf().index()) {
      return kernel.getIncarnation();
    }
    Announcement announcement = announcements.get(member.index());
    return Math.max(
        member.getFirstIncarnation(), announcement == null ? 0 : announcement.incarnation());
  }

  public Announcement getOwnAnnouncement() {
    if (ownAnnouncement == null) {
      ownAnnouncement =
          Announcement.sign(
              membership.getSelf().index(), kernel.getIncarnation(), membership.getPrivateKeys());
    }
    return ownAnnouncement;
  }

  public @Nullable Announcement findAnnouncement(int deviceIndex) {
    return deviceIndex == membership.getSelf().index()
        ? getOwnAnnouncement()
        : announcements.get(deviceIndex);
  }

  /** Stores {@code announcement} and returns true if it is news from another current handset. */
  public boolean accept(Announcement announcement) {
    Member member = membership.findMember(announcement.deviceIndex());
    if (member == null
        || member.index() == membership.getSelf().index()
        || member.generation() != Member.getGenerationOf(announcement.incarnation())
        || announcement.incarnation() <= getIncarnation(member)
        || !announcement.isSignedBy(membership.getKeys(member))) {
      return false;
    }
    announcements.remove(member.index());
    announcements.put(member.index(), announcement);
    Transaction transaction = kernel.getTransaction();
    transaction.put(
        MessageTables.ANNOUNCEMENT,
        MessageTables.encodeKey(member.index()),
        announcement.write(new ByteWriter()).toByteArray());
    if (announcements.size() > MAX_ANNOUNCEMENTS) {
      int oldestIndex = announcements.keySet().iterator().next();
      announcements.remove(oldestIndex);
      transaction.delete(MessageTables.ANNOUNCEMENT, MessageTables.encodeKey(oldestIndex));
    }
    return true;
  }

  /** Returns why no note of {@code stream} can be delivered any more, or null if some may be. */
  public @Nullable UndeliverableReason findUndeliverableReason(StreamId stream) {
    Member sender = membership.findMember(stream.sender());
    Member destination = membership.findMember(stream.destination());
    if (sender != null && (sender.revoked() || isReplaced(sender, stream.senderIncarnation()))) {
      return UndeliverableReason.SENDER_REVOKED;
    } else if (destination == null) {
      return null;
    } else if (destination.revoked()) {
      return UndeliverableReason.DESTINATION_REVOKED;
    } else if (isReplaced(destination, stream.destinationIncarnation())) {
      return UndeliverableReason.DESTINATION_REPLACED;
    }
    return stream.destinationIncarnation() < getIncarnation(destination)
        ? UndeliverableReason.DESTINATION_RESET
        : null;
  }

  private static boolean isReplaced(Member member, long incarnation) {
    return Member.getGenerationOf(incarnation) < member.generation();
  }
}
