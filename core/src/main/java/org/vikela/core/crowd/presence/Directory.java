package org.vikela.core.crowd.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.kernel.SightingTable;

/**
 * The latest beacon of each attendee, and an estimate of the crowd's size. A beacon counts for the
 * rounds since its sender's previous one, so the estimate follows departures within a few rounds,
 * although most attendees are silent for minutes.
 */
public final class Directory {
  private static final double ROUND_WEIGHT = 0.3;
  private static final int MAX_SIZE_ERROR_FACTOR = 3;

  /** An attendee is dropped after this many of its intervals, plus {@link #RETENTION_ROUNDS}. */
  private static final int RETENTION_INTERVALS = 3;

  private static final int RETENTION_ROUNDS = 20;
  private static final int RECENT_ARRIVAL_ROUNDS = 8;

  private final SightingTable<Attendee> attendees = new SightingTable<>();
  private double crowdSize;
  private int roundCount = 1;
  private int silentRoundCount;
  private int roundsSinceArrival;

  public Directory(int initialSize) {
    crowdSize = initialSize;
  }

  public void recordAttendee(Attendee attendee) {
    if (attendee.status().newcomer()) {
      roundsSinceArrival = 0;
    }
    Attendee previous = attendees.findValue(attendee.getIndex());
    roundCount +=
        previous == null
            ? attendee.status().intervalRounds()
            : Math.min(
                previous.status().intervalRounds(),
                countRounds(
                    attendee.getHeardMicros() - attendees.findTimeMicros(attendee.getIndex())));
    attendees.putEntry(attendee.getIndex(), attendee.getHeardMicros(), attendee);
    if (attendees.size() > CrowdHeader.MAX_CROWD_SIZE) {
      int firstIndex = attendees.getValues().get(0).getIndex();
      attendees.removeEntriesBefore(Long.MAX_VALUE, listed -> listed.getIndex() == firstIndex);
    }
    recordActivity();
  }

  /** Notes that some device is in range. */
  public void recordActivity() {
    silentRoundCount = -1;
  }

  /** Updates the size estimate; constant time. */
  public void endRound() {
    crowdSize += ROUND_WEIGHT * (roundCount - crowdSize);
    roundCount = 1;
    silentRoundCount++;
    roundsSinceArrival++;
  }

  public void dropExpired(long nowMicros) {
    attendees.removeEntriesBefore(
        nowMicros - RETENTION_ROUNDS * CrowdHeader.ROUND_MICROS,
        attendee ->
            countRoundsSince(attendee, nowMicros)
                > RETENTION_INTERVALS * attendee.status().intervalRounds() + RETENTION_ROUNDS);
  }

  public int getCrowdSize() {
    return (int) Math.round(crowdSize);
  }

  /** Returns a steadier size than {@link #getCrowdSize}, which follows departures more slowly. */
  public int getListedSize() {
    return Math.max(
        getCrowdSize(), Math.min(attendees.size(), MAX_SIZE_ERROR_FACTOR * getCrowdSize()));
  }

  public boolean hasRecentArrival() {
    return roundsSinceArrival < RECENT_ARRIVAL_ROUNDS;
  }

  public int getAttendeeCount() {
    return attendees.size();
  }

  public int getSilentRoundCount() {
    return silentRoundCount;
  }

  public @Nullable Attendee findAttendee(int index) {
    return attendees.findValue(index);
  }

  public Collection<Attendee> getAttendees() {
    return attendees.getValues();
  }

  /** Lists the attendees from a random position on, so that devices break ties differently. */
  public List<Attendee> listRotated(SplittableRandom random) {
    List<Attendee> rotated = new ArrayList<>(attendees.getValues());
    Collections.rotate(rotated, random.nextInt(rotated.size() + 1));
    return rotated;
  }

  /** Returns the rounds from the beacon of {@code attendee} to {@code timeMicros}, rounded. */
  public static int countRoundsSince(Attendee attendee, long timeMicros) {
    return countRounds(timeMicros - attendee.getHeardMicros());
  }

  private static int countRounds(long elapsedMicros) {
    return (int)
        ((Math.max(0, elapsedMicros) + CrowdHeader.ROUND_MICROS / 2) / CrowdHeader.ROUND_MICROS);
  }
}
