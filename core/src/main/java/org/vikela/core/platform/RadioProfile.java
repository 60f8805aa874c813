package org.vikela.core.platform;

/** The costs and rates of a radio. Policies read them and adapt. */
public record RadioProfile(Power power, Link link, Channel channel, Budget budget) {
  /** The default profile, on which the headline figures are measured. */
  public static final RadioProfile DEFAULT =
      new RadioProfile(
          new Power(0.003, 0.150, 0.500, 0.900, 0.030),
          new Link(2_000_000, 0, 0.150, 8, 2_000_000),
          new Channel(500, 200, 20_000, 500_000, 0.1, false),
          new Budget(6_000, 259_200_000_000L));

  /** Power in each radio state, and the energy of one change from sleep to awake. */
  public record Power(
      double sleepWatts,
      double listenWatts,
      double receiveWatts,
      double transmitWatts,
      double wakeJoules) {}

  /** Unicast links. {@code setupJoules} is charged in addition to listening during set-up. */
  public record Link(
      long setupMicros, double setupJoules, double idleWatts, int maxLinks, long bytesPerSecond) {}

  /** Airtime costs, and the rate, loss and reach of broadcast. */
  public record Channel(
      long beaconMicros,
      long frameOverheadMicros,
      long latencyMicros,
      long broadcastBytesPerSecond,
      double broadcastLoss,
      boolean broadcastNeedsLink) {}

  /** The radio's energy for one period between charges. */
  public record Budget(double joules, long periodMicros) {}
}
