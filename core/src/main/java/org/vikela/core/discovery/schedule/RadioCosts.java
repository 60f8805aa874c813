package org.vikela.core.discovery.schedule;

import java.util.List;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;

/** The discovery costs and time scales that follow from a {@link RadioProfile}. */
public record RadioCosts(RadioProfile radio) {
  /** The shortest contact that a schedule is designed to catch. */
  static final double SHORTEST_CONTACT_SECONDS = 20;

  /** Half of the ten minutes after which a silent radio counts as exhausted. */
  static final double MAX_SLEEP_SECONDS = 300;

  private static final double MIN_SESSION_SECONDS = 1;
  private static final double MIN_SLOT_SECONDS = 5;
  private static final double TARGET_TRAIN_LOSS = 0.002;
  private static final int MAX_TRAIN_LENGTH = 8;

  /** The power of an isolated village while it listens for visitors, over the budget's. */
  private static final double SEARCH_POWER_SHARE = 1.2;

  private static final double MAX_SEARCH_DUTY = 0.2;

  /** Under two slots, so that a peer that leaves and returns is reported again. */
  private static final long REPEAT_FILTER_MICROS = 30 * Micros.SECOND;

  /** Among this many devices, sessions overlap, and their events can share steps and commits. */
  private static final int MIN_COALESCING_NEIGHBORS = 5;

  private static final long COALESCING_MICROS = 250 * Micros.MILLISECOND;

  static double toSeconds(long micros) {
    return (double) micros / Micros.SECOND;
  }

  static long toMicros(double seconds) {
    return Math.round(seconds * Micros.SECOND);
  }

  /** Returns the command that runs {@code cycles} with {@code neighborCount} devices nearby. */
  public static RadioCommand.SetSchedule createSchedule(List<WakeCycle> cycles, int neighborCount) {
    return new RadioCommand.SetSchedule(
        cycles,
        REPEAT_FILTER_MICROS,
        neighborCount >= MIN_COALESCING_NEIGHBORS ? COALESCING_MICROS : 0);
  }

  /** Returns the part of a contact that must remain after discovery for a session to be useful. */
  double getSessionSeconds() {
    return toSeconds(radio.link().setupMicros()) + MIN_SESSION_SECONDS;
  }

  /** Returns the energy of a session that moves little data. */
  public double getSessionJoules() {
    return radio.link().setupJoules() + getSessionSeconds() * radio.link().idleWatts();
  }

  /** Returns the longest interval between shared windows that catches the shortest contact. */
  double getSlotSeconds() {
    return Math.max(MIN_SLOT_SECONDS, SHORTEST_CONTACT_SECONDS - getSessionSeconds());
  }

  /** Returns the mean power that would spend one budget in one period, sleep included. */
  public double getBudgetWatts() {
    return radio.budget().joules() / toSeconds(radio.budget().periodMicros());
  }

  /**
   * Returns the share of each period in which an isolated village listens for visitors. A visitor
   * that beacons once in each such <em>search interval</em> is heard at any phase.
   */
  double getSearchDuty() {
    return Math.min(
        MAX_SEARCH_DUTY, SEARCH_POWER_SHARE * getBudgetWatts() / radio.power().listenWatts());
  }

  /** Returns 1, or more for a radio so costly to wake that every contact takes more energy. */
  public double getWakeCostFactor() {
    return Math.max(1, radio.power().wakeJoules() / RadioProfile.DEFAULT.power().wakeJoules());
  }

  /** Returns the shortest back-to-back train of which a listener almost always hears a beacon. */
  WakeCycle.BeaconTrain createTrain() {
    int count = 1;
    while (count < MAX_TRAIN_LENGTH
        && StrictMath.pow(radio.channel().broadcastLoss(), count) > TARGET_TRAIN_LOSS) {
      count++;
    }
    return new WakeCycle.BeaconTrain(count, 0, Math.max(1, radio.channel().beaconMicros()));
  }

  /** Returns the energy of waking, listening and sending {@code beaconCount} beacons. */
  double computeWakeJoules(double listenSeconds, int beaconCount) {
    RadioProfile.Power power = radio.power();
    return power.wakeJoules()
        + listenSeconds * power.listenWatts()
        + beaconCount * toSeconds(radio.channel().beaconMicros()) * power.transmitWatts();
  }
}
