package org.vikela.core.crowd.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;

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

  private final Map<Integer, Attendee> attendees = new LinkedHashMap<>();
  private double crowdSize;
  private int roundCount = 1;
  private int silentRoundCount;

  public Directory(int initialSize) {
    crowdSize = initialSize;
  }

  public void recordAttendee(Attendee attendee) {
    Attendee previous = attendees.put(attendee.getIndex(), attendee);
    int intervalRounds = attendee.status().intervalRounds();
    roundCount +=
        previous == null
            ? intervalRounds
            : Math.min(
                previous.status().intervalRounds(),
                countRoundsSince(previous, attendee.getHeardMicros()));
    if (attendees.size() > CrowdHeader.MAX_CROWD_SIZE) {
      attendees.remove(attendees.keySet().iterator().next());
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
  }

  public void dropExpired(long nowMicros) {
    attendees
        .values()
        .removeIf(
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

  public int getSilentRoundCount() {
    return silentRoundCount;
  }

  public @Nullable Attendee findAttendee(int index) {
    return attendees.get(index);
  }

  public Collection<Attendee> getAttendees() {
    return Collections.unmodifiableCollection(attendees.values());
  }

  /** Lists the attendees from a random position on, so that devices break ties differently. */
  public List<Attendee> listRotated(SplittableRandom random) {
    List<Attendee> rotated = new ArrayList<>(attendees.values());
    Collections.rotate(rotated, random.nextInt(rotated.size() + 1));
    return rotated;
  }

  /** Returns the rounds from the beacon of {@code attendee} to {@code timeMicros}, rounded. */
  public static int countRoundsSince(Attendee attendee, long timeMicros) {
    long elapsedMicros = Math.max(0, timeMicros - attendee.getHeardMicros());
    return (int) ((elapsedMicros + CrowdHeader.ROUND_MICROS / 2) / CrowdHeader.ROUND_MICROS);
  }
}
