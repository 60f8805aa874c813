package org.vikela.core.discovery;

import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

/** The power of a listening mode on one radio, and the probability that it finds a peer. */
final class ModeModel {
  /** A probe ends this early in its wake, so that the wake also covers the timer that ends it. */
  private static final double PROBE_WAKE_SHARE = 0.95;

  /** The times in which a contact must be discovered to be of use: a log-uniform prior. */
  private static final int[] DEADLINES_SECONDS = {5, 10, 20, 40, 80, 160, 320};

  /** The assumed share of peers that arrive without permanent neighbors of their own. */
  private static final double LONE_PEER_SHARE = 0.8;

  static final ListeningMode LOWEST_SCAN =
      ListeningMode.createScanning(AdvertInterval.MILLIS_1000, ScanMode.LOW_POWER);

  private final RadioProfile radio;

  ModeModel(RadioProfile radio) {
    this.radio = radio;
  }

  long getProbeMicros() {
    return (long) (PROBE_WAKE_SHARE * radio.cpu().wakeMicros());
  }

  /** Returns the mean power, sleep excluded, among {@code neighborCount} devices in that mode. */
  double computeWatts(ListeningMode mode, int neighborCount) {
    double wakesPerWindow = mode.isProbing() ? 1 : 0;
    if (!mode.isProbing() && neighborCount > 0) {
      wakesPerWindow = 1 - StrictMath.pow(computeWindowMissRatio(mode, mode), neighborCount);
    }
    double windowJoules =
        radio.scan().windowWatts() * getWindowSeconds(mode)
            + wakesPerWindow * radio.cpu().wakeJoules();
    return radio.advert().joules() * mode.advert().getAdvertsPerSecond()
        + windowJoules / getPeriodSeconds(mode);
  }

  /**
   * Returns the capture ratio of {@code mode} with the usual peers. Devices that meet at one hour
   * tend to select the same mode, except that those without permanent neighbors keep scanning.
   */
  double estimateCaptureRatio(ListeningMode mode, boolean hasPermanentNeighbors) {
    double mutualRatio = computeCaptureRatio(mode, mode);
    return hasPermanentNeighbors
        ? Estimates.interpolate(
            mutualRatio, computeCaptureRatio(mode, LOWEST_SCAN), LONE_PEER_SHARE)
        : mutualRatio;
  }

  /** Returns the share of contacts in which one of two devices hears the other in time. */
  double computeCaptureRatio(ListeningMode first, ListeningMode second) {
    double missRatioSum = 0;
    for (int seconds : DEADLINES_SECONDS) {
      missRatioSum += computeMissRatio(first, second, seconds);
    }
    return 1 - missRatioSum / DEADLINES_SECONDS.length;
  }

  /** Returns the probability that neither device hears the other within {@code seconds}. */
  double computeMissRatio(ListeningMode first, ListeningMode second, double seconds) {
    return computeFailureRatio(
            computeWindowMissRatio(first, second), seconds / getPeriodSeconds(first))
        * computeFailureRatio(
            computeWindowMissRatio(second, first), seconds / getPeriodSeconds(second));
  }

  private double computeWindowMissRatio(ListeningMode scanner, ListeningMode advertiser) {
    return computeFailureRatio(
        radio.advert().lossProbability(),
        getWindowSeconds(scanner) * advertiser.advert().getAdvertsPerSecond());
  }

  /** Returns the probability that periodic trials at a random phase all fail. */
  private static double computeFailureRatio(double trialFailureRatio, double meanTrialCount) {
    double wholeCount = Math.floor(meanTrialCount);
    return StrictMath.pow(trialFailureRatio, wholeCount)
        * Estimates.interpolate(1, trialFailureRatio, meanTrialCount - wholeCount);
  }

  private double getWindowSeconds(ListeningMode mode) {
    long micros = mode.isProbing() ? getProbeMicros() : getEffectiveScan(mode).getWindowMicros();
    return (double) micros / Micros.SECOND;
  }

  private double getPeriodSeconds(ListeningMode mode) {
    long micros =
        mode.isProbing() ? mode.probePeriodMicros() : getEffectiveScan(mode).getPeriodMicros();
    return (double) micros / Micros.SECOND;
  }

  private ScanMode getEffectiveScan(ListeningMode mode) {
    return radio.scan().alwaysContinuous() ? ScanMode.CONTINUOUS : mode.scan();
  }
}
