package org.vikela.core.message.incarnation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.StaleStoreException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The latest verified announcement of each device, {@link #MAX_ANNOUNCEMENTS} at most. Forgetting
 * one costs at worst a note that is reported undeliverable.
 */
public final class Incarnations {
  private static final int MAX_ANNOUNCEMENTS = 4_096;

  /** Two age clocks differ by less than 1/500 of the time that they measure. */
  private static final long DRIFT_DIVISOR = 500;

  private static final int FENCED_TAG = 1;
  private static final int LATEST_STAMP_TAG = 2;

  private final Kernel kernel;
  private final Membership membership;
  private final FacilityHistory facilityHistory;
  private final Map<Integer, Announcement> announcements = new LinkedHashMap<>();

  /** The age clock when each announcement arrived, minus the age of its fence. */
  private final Map<Integer, Long> fencedMicros = new HashMap<>();

  /** The latest stamp that can precede each fence. It is later if the age clock had an outage. */
  private final Map<Integer, Long> latestStampMicros = new HashMap<>();

  private @Nullable Announcement ownAnnouncement;

  public Incarnations(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    facilityHistory = new FacilityHistory(membership);
    kernel
        .getTransaction()
        .getCommitted()
        .scan(
            MessageTables.ANNOUNCEMENT,
            (key, row) -> {
              ByteReader reader = new ByteReader(row);
              Announcement announcement = Announcement.read(reader);
              announcements.put(announcement.deviceIndex(), announcement);
              FieldReader fields = new FieldReader(reader);
              long stampMicros = fields.getLong(FENCED_TAG, kernel.getClock().getAgeMicros());
              fencedMicros.put(announcement.deviceIndex(), stampMicros);
              latestStampMicros.put(
                  announcement.deviceIndex(), fields.getLong(LATEST_STAMP_TAG, stampMicros));
            });
    if (kernel.isFencedAtBoot()) {
      saveAnnouncement(getOwnAnnouncement(), 0);
    }
  }

  /** Returns the highest incarnation that {@code member} is known to have had. */
  public long getIncarnation(Member member) {
    if (member.index() == membership.getSelf().index()) {
      return kernel.getIncarnation();
    }
    Announcement announcement = announcements.get(member.index());
    // The announcement of a later handset outlives that handset's entry if a cut voids it.
    return announcement == null || isVoid(member, announcement.incarnation())
        ? member.getFirstIncarnation()
        : Math.max(member.getFirstIncarnation(), announcement.incarnation());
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

  /** Returns a lower bound on the time since the fence that {@link #findAnnouncement} announces. */
  public long getFenceAgeSeconds(int deviceIndex) {
    long nowMicros = kernel.getClock().getAgeMicros();
    return Math.max(0, nowMicros - fencedMicros.getOrDefault(deviceIndex, nowMicros))
        / Micros.SECOND;
  }

  /**
   * Returns whether that fence provably came before the age clock and the wall clock had these
   * values.
   */
  public boolean wasFencedBefore(int deviceIndex, long stampMicros, long wallMillis) {
    Age age = kernel.getClock().getAgeSince(stampMicros);
    // The wall clock reveals a short suspend that the age clock has not counted.
    long wallMicros =
        (kernel.getClock().getReading().wallMillis() - wallMillis) * Micros.MILLISECOND;
    long estimateMicros = Math.max(age.estimateMicros(), wallMicros);
    long maximumMicros = estimateMicros + estimateMicros / DRIFT_DIVISOR;
    return !age.unmeasured() && maximumMicros < getFenceAgeSeconds(deviceIndex) * Micros.SECOND;
  }

  /**
   * Returns whether a known fence of {@code deviceIndex} may follow {@code stampMicros} on the age
   * clock.
   */
  public boolean mayBeFencedSince(int deviceIndex, long stampMicros) {
    return getLatestStampMicros(deviceIndex) >= stampMicros;
  }

  /**
   * Returns whether {@code holder} has been fenced, replaced, retired, revoked or removed from
   * {@code destination}, even if she was readmitted. A member that this device's roster lacks is
   * not lost. Nor is a retired device for the notes to itself, if that is the {@code destination}.
   */
  public boolean isLost(Holder holder, int destination) {
    Member member = membership.findMember(holder.deviceIndex());
    return member != null
        && (getIncarnation(member) > holder.incarnation()
            || membership.getStanding(member.index(), holder.incarnation()) == Standing.REVOKED
            || (member.index() != destination
                && (member.revoked() || facilityHistory.wasRemoved(holder, destination))));
  }

  /** Returns the present disk of {@code member}, in her present membership of {@code facility}. */
  public Holder getHolder(Member member, int facility) {
    return facilityHistory.getHolder(facility, member.index(), getIncarnation(member));
  }

  /** Applies {@link #mayBeFencedSince} to each present member of {@code facility}. */
  public boolean mayHaveFencedMemberSince(int facility, long stampMicros) {
    return membership.listRecipients(facility).stream()
        .anyMatch(member -> mayBeFencedSince(member, stampMicros));
  }

  /**
   * Stores {@code announcement} and returns true if it is news from another current handset.
   *
   * @param ageSeconds the peer's {@link #getFenceAgeSeconds}
   * @throws StaleStoreException if this handset signed it, for a higher incarnation than it has
   */
  public boolean accept(Announcement announcement, int ageSeconds) {
    Member member = membership.findMember(announcement.deviceIndex());
    if (member == null
        || member.generation() != Member.getGenerationOf(announcement.incarnation())
        || announcement.incarnation() <= getIncarnation(member)
        || !announcement.isSignedBy(membership.getKeys(member))) {
      return false;
    }
    if (member.index() != membership.getSelf().index()) {
      saveAnnouncement(announcement, ageSeconds);
      return true;
    } else if (member.generation() == membership.getSelf().generation()) {
      throw createFenceAbove(announcement.incarnation());
    }
    return false;
  }

  /**
   * Returns whether this handset may once have announced {@code incarnation}, although it is above
   * the present one: a fence without the counter and with a wrong wall clock can choose too low.
   */
  public boolean mayHaveHad(long incarnation) {
    long firstIncarnation = membership.getSelf().getFirstIncarnation();
    return incarnation > kernel.getIncarnation()
        && kernel.getIncarnation() > firstIncarnation
        && incarnation - firstIncarnation < CommitCounter.MAX_VALUE / 2;
  }

  /** Returns the exception that makes this device take an incarnation above {@code incarnation}. */
  public StaleStoreException createFenceAbove(long incarnation) {
    return new StaleStoreException(
        kernel.chooseCommitNumberAbove(incarnation - membership.getSelf().getFirstIncarnation()));
  }

  private long getLatestStampMicros(int deviceIndex) {
    return latestStampMicros.getOrDefault(deviceIndex, Long.MIN_VALUE);
  }

  private void saveAnnouncement(Announcement announcement, int ageSeconds) {
    int deviceIndex = announcement.deviceIndex();
    long latestFenceMicros = kernel.getClock().getAgeMicros() - ageSeconds * Micros.SECOND;
    announcements.remove(deviceIndex);
    announcements.put(deviceIndex, announcement);
    fencedMicros.put(deviceIndex, latestFenceMicros);
    latestStampMicros.put(deviceIndex, findLatestStampMicros(ageSeconds * Micros.SECOND));
    writeRow(announcement);
    Transaction transaction = kernel.getTransaction();
    if (announcements.size() > MAX_ANNOUNCEMENTS) {
      int oldestIndex = announcements.keySet().iterator().next();
      announcements.remove(oldestIndex);
      transaction.delete(MessageTables.ANNOUNCEMENT, MessageTables.encodeKey(oldestIndex));
      fencedMicros.remove(oldestIndex);
      latestStampMicros.remove(oldestIndex);
    }
  }

  private void writeRow(Announcement announcement) {
    int deviceIndex = announcement.deviceIndex();
    byte[] row =
        new FieldWriter(announcement.write(new ByteWriter()))
            .writeLong(FENCED_TAG, Objects.requireNonNull(fencedMicros.get(deviceIndex)))
            .writeLong(LATEST_STAMP_TAG, getLatestStampMicros(deviceIndex))
            .toByteArray();
    kernel
        .getTransaction()
        .put(MessageTables.ANNOUNCEMENT, MessageTables.encodeKey(deviceIndex), row);
  }

  /** Returns the latest value of the age clock that may be {@code ageMicros} old, with outages. */
  private long findLatestStampMicros(long ageMicros) {
    long highMicros = kernel.getClock().getAgeMicros();
    long lowMicros = highMicros - ageMicros;
    while (lowMicros < highMicros) {
      long middleMicros = highMicros - (highMicros - lowMicros) / 2;
      Age age = kernel.getClock().getAgeSince(middleMicros);
      if (age.unmeasured() || kernel.getClock().getUpperEstimateMicros(middleMicros) >= ageMicros) {
        lowMicros = middleMicros;
      } else {
        highMicros = middleMicros - 1;
      }
    }
    return lowMicros;
  }

  /** Returns why this device can deliver no note of {@code stream} any more, or null if it may. */
  public @Nullable UndeliverableReason findUndeliverableReason(StreamId stream) {
    Member destination = membership.findMember(stream.destination());
    if (membership.getOwnIndexes().contains(stream.sender())
        && (stream.sender() != membership.getSelf().index() || membership.isWithdrawn())) {
      return UndeliverableReason.SENDER_REVOKED;
    } else if (destination == null) {
      return null;
    } else if (destination.revoked()) {
      return UndeliverableReason.DESTINATION_REVOKED;
    } else if (isReplaced(destination, stream.destinationIncarnation())
        || isVoid(destination, stream.destinationIncarnation())) {
      return UndeliverableReason.DESTINATION_REPLACED;
    }
    return stream.destinationIncarnation() < getIncarnation(destination)
        ? UndeliverableReason.DESTINATION_RESET
        : null;
  }

  /** Returns whether a cut has voided the replacement handset that had {@code incarnation}. */
  public boolean isVoid(Member member, long incarnation) {
    long generation = Member.getGenerationOf(incarnation);
    return generation > member.generation()
        && membership.getRoster().getStanding(member.index(), generation) == Standing.REVOKED;
  }

  private static boolean isReplaced(Member member, long incarnation) {
    return Member.getGenerationOf(incarnation) < member.generation();
  }
}
