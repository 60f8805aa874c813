package org.vikela.core.platform;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The costs and capabilities of a radio. Policies read these values, never a profile's name.
 *
 * @param wifi null if the radio has no Wi-Fi groups
 */
public record RadioProfile(
    Advert advert,
    Scan scan,
    Cpu cpu,
    Link link,
    @Nullable Wifi wifi,
    Budget budget,
    Uplink uplink) {
  /** A duration that never elapses, and that can be added to a clock reading without overflow. */
  public static final long UNLIMITED_MICROS = Long.MAX_VALUE / 4;

  /** A stock Android handset. The default, on which the headline figures are measured. */
  public static final RadioProfile ANDROID =
      new RadioProfile(
          new Advert(0.00075, 0.2, 0.0008),
          new Scan(0.055, false, 5, 30_000_000, 600_000_000),
          new Cpu(0.003, 0.1, 1_000_000, 5_000_000),
          new Link(
              new Dial(3_000_000, 0.2, 0.15),
              60_000_000,
              3,
              0.1,
              0.2,
              50_000,
              8,
              200,
              20_000,
              5_000_000),
          new Wifi(3, 7, 2_000_000, 8_000_000, 4, 2_000_000, 0.3, 0.65, 1.5),
          new Budget(6_000, 259_200_000_000L));

  /** The pessimistic end of each of {@link #ANDROID}'s ranges. */
  public static final RadioProfile ANDROID_SLOW =
      new RadioProfile(
          new Advert(0.0025, 0.3, 0.0008),
          new Scan(0.185, false, 5, 30_000_000, 600_000_000),
          new Cpu(0.003, 0.3, 1_000_000, 5_000_000),
          new Link(
              new Dial(3_000_000, 0.2, 0.3),
              60_000_000,
              3,
              0.1,
              0.2,
              12_000,
              8,
              200,
              20_000,
              20_000_000),
          new Wifi(3, 7, 2_000_000, 15_000_000, 8, 1_000_000, 0.3, 0.65, 1.5),
          ANDROID.budget);

  /**
   * {@link #ANDROID} with continuous scanning, no loss or failure, instant dials, 2 MB/s on the
   * base bearer and no energy limit.
   */
  public static final RadioProfile IDEAL =
      new RadioProfile(
          new Advert(0.00075, 0, 0),
          new Scan(0.055, true, Integer.MAX_VALUE, 0, UNLIMITED_MICROS),
          ANDROID.cpu,
          new Link(
              new Dial(0, 0.2, 0), 60_000_000, 3, 0.1, 0.2, 2_000_000, 8, 200, 20_000, 5_000_000),
          ANDROID.wifi,
          Budget.UNLIMITED);

  /** A mains-powered node on a LAN: UDP adverts, fast TCP links and no Wi-Fi groups. */
  public static final RadioProfile LAN =
      new RadioProfile(
          IDEAL.advert,
          IDEAL.scan,
          new Cpu(0.003, 0.1, 1_000_000, 0),
          new Link(
              new Dial(0, 0.2, 0), 60_000_000, 32, 0.1, 0.2, 10_000_000, 8, 0, 1_000, 5_000_000),
          null,
          Budget.UNLIMITED);

  /** Creates a profile whose uplinks use mobile data. */
  public RadioProfile(
      Advert advert, Scan scan, Cpu cpu, Link link, @Nullable Wifi wifi, Budget budget) {
    this(advert, scan, cpu, link, wifi, budget, Uplink.MOBILE_DATA);
  }

  /** Returns what the base bearer moves while a group is created and joined. Requires Wi-Fi. */
  public long getWifiThresholdBytes() {
    Wifi groups = Objects.requireNonNull(wifi);
    return link.bytesPerSecond()
        * (groups.createMicros() + groups.joinMicros())
        / TimeUnit.SECONDS.toMicros(1);
  }

  /**
   * One transmission of an advert.
   *
   * @param collisionSeconds the time around an advert in which another one destroys it
   */
  public record Advert(double joules, double lossProbability, double collisionSeconds) {
    /** Returns the probability that an advert sent within a scan window is heard. */
    public double getSurvivalProbability(double advertsPerSecondInRange) {
      return (1 - lossProbability) * StrictMath.exp(-collisionSeconds * advertsPerSecondInRange);
    }
  }

  /**
   * Scanning.
   *
   * @param windowWatts the power within a scan window
   * @param alwaysContinuous whether every mode but {@code OFF} acts as {@code CONTINUOUS}
   * @param maxStarts the starts that succeed within any {@code startWindowMicros}
   * @param downgradeMicros a faster mode drops to {@code LOW_POWER} this long after its start
   */
  public record Scan(
      double windowWatts,
      boolean alwaysContinuous,
      int maxStarts,
      long startWindowMicros,
      long downgradeMicros) {}

  /**
   * The processor. A timer, a radio event or a radio command wakes it, unless it is awake. With a
   * link open, the greater of the wake's power and the link's is charged.
   *
   * @param sleepWatts drawn at all times, in addition to every other cost
   * @param wakeMicros how long one wake lasts
   * @param minTimerMicros with no link open, a timer nearer than this keeps the processor awake
   */
  public record Cpu(double sleepWatts, double wakeJoules, long wakeMicros, long minTimerMicros) {}

  /** One dial. A failure costs the caller its time and energy; a success costs both ends. */
  public record Dial(long micros, double joules, double failureProbability) {}

  /**
   * Links on the base bearer.
   *
   * @param addressTtlMicros how long after its last advert was heard an address can be dialled
   * @param maxLinks the limit for one device; links on Wi-Fi do not count
   * @param idleWatts a device's power with any link open and no traffic
   * @param busyWatts a device's power while it sends or receives
   * @param bytesPerSecond shared by all of a device's links, in both directions
   * @param sharedRateFactor devices in mutual range share this multiple of {@code bytesPerSecond}
   * @param frameOverheadMicros the airtime added to each frame, on either bearer
   * @param latencyMicros from the end of a frame's transmission to its arrival, on either bearer
   * @param lossTimeoutMicros from a loss of range to {@code LinkClosed}, on either bearer
   */
  public record Link(
      Dial dial,
      long addressTtlMicros,
      int maxLinks,
      double idleWatts,
      double busyWatts,
      long bytesPerSecond,
      int sharedRateFactor,
      long frameOverheadMicros,
      long latencyMicros,
      long lossTimeoutMicros) {}

  /**
   * Wi-Fi groups. A device is in at most one. The three powers are totals for the Wi-Fi radio.
   *
   * @param joinJoules charged to the client when a join starts, in addition to idle power
   * @param bytesPerSecond the rate of one channel, which all groups in range on it share
   */
  public record Wifi(
      int channelCount,
      int maxClients,
      long createMicros,
      long joinMicros,
      double joinJoules,
      long bytesPerSecond,
      double idleWatts,
      double receiveWatts,
      double sendWatts) {}

  /**
   * The modem that carries uplinks. Its energy comes from the same {@link Budget}.
   *
   * @param wakeJoules charged for each use after {@code tailMicros} of silence
   * @param activeWatts the power while bytes move
   */
  public record Uplink(
      long roundTripMicros, double wakeJoules, long tailMicros, double activeWatts) {
    /** Assumed costs of a marginal mobile signal. */
    public static final Uplink MOBILE_DATA = new Uplink(600_000, 5, 10_000_000, 0.8);
  }

  /** The radio's energy for one period between charges. */
  public record Budget(double joules, long periodMicros) {
    /** More than any radio can spend; finite, so that arithmetic on it stays finite. */
    public static final Budget UNLIMITED = new Budget(1e9, 259_200_000_000L);
  }
}
