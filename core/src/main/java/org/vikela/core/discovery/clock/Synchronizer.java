package org.vikela.core.discovery.clock;

import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.discovery.schedule.SlotPhase;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Exchanges clock reports with peers, and tracks how far the slot clock can be trusted. */
public final class Synchronizer {
  /** A beacon's offset is refused if it implies that the report took longer than this. */
  private static final long MAX_TRANSIT_MICROS = 5 * Micros.SECOND;

  private static final long MAX_TIMESTAMP_ERROR_MICROS = 100 * Micros.MILLISECOND;

  /** Timescales closer than this share their windows in practice. */
  private static final long MAX_ALIGNED_MICROS = 200 * Micros.MILLISECOND;

  /** A wall clock that advanced by more than this across a reboot is assumed to be wrong. */
  private static final long MAX_DOWNTIME_MICROS = 14 * Micros.DAY;

  /** Prior probabilities that the slot clock is far from that of every peer. */
  private static final double VERIFIED_LOSS_PRIOR = 0.0005;

  private static final double RESTORED_LOSS_PRIOR = 0.2;
  private static final long FORMER_DECAY_MICROS = 14 * Micros.HOUR;

  private static final double INITIAL_FORMER_SHARE = 0.5;

  /** Each aligned meeting is evidence that the neighbors have changed over. */
  private static final double FORMER_MEETING_FACTOR = 0.6;

  /** A former window with a higher share than this is not replaced by a mere step. */
  private static final double RECENT_FORMER_SHARE = 0.35;

  /** A step of more standard deviations than this leaves the device's usual peers behind. */
  private static final double OWN_STEP_DEVIATIONS = 4;

  private static final double REPEAT_SHARE_GAIN = 0.1;

  private final DeviceClock clock;
  private final ClockOptions options;
  private final SlotClock slotClock;
  private final SkewEstimator skews = new SkewEstimator();
  private final int bootId;
  private final long bootMicros;
  private ClockAgreement agreement = ClockAgreement.INITIAL;
  private double lossPrior = 1;
  private double repeatShare;
  private boolean inCrowd;
  private boolean inHamlet;

  /** The younger timescale of the last meeting of two, as of that meeting. */
  private @Nullable SlotPhase formerPhase;

  private long formerOriginMillis;
  private double formerShare;

  public Synchronizer(DeviceClock clock, SplittableRandom random, ClockOptions options) {
    this.clock = clock;
    bootMicros = clock.getMonotonicMicros();
    this.options = options;
    slotClock = new SlotClock(options, clock.getMonotonicMicros(), getWallMicros());
    bootId = random.nextInt(1 << (ClockReport.BOOT_ID_BYTES * Byte.SIZE));
  }

  public SlotPhase getPhase() {
    return getPhase(Micros.HOUR);
  }

  /** Returns the slot clock with its mean predicted rate over the next {@code durationMicros}. */
  public SlotPhase getPhase(long durationMicros) {
    return slotClock.getPhase(clock.getMonotonicMicros(), durationMicros);
  }

  /** Returns the phase of a replaced timescale that some peers may still follow. */
  public SlotPhase getFormerPhase() {
    return formerPhase == null ? getPhase() : formerPhase.advanceTo(clock.getMonotonicMicros());
  }

  /** Returns the share of peers that are expected to follow {@link #getFormerPhase}. */
  public double getFormerShare(long aheadMicros) {
    if (formerPhase == null) {
      return 0;
    }
    long ageMicros = clock.getMonotonicMicros() + aheadMicros - formerPhase.monotonicMicros();
    return Estimates.computeDecay(ageMicros, FORMER_DECAY_MICROS) * formerShare;
  }

  /** Returns whether a peer has confirmed or corrected the slot clock since boot. */
  public boolean isVerified() {
    return slotClock.isVerified();
  }

  /** Returns the probability that no peer shares the windows, before silence is considered. */
  public double getLossPrior() {
    return lossPrior;
  }

  /** Returns the probability that this device's peers have together drifted from the rest. */
  public double estimatePartitionProbability() {
    return slotClock.estimatePartitionProbability();
  }

  /** Returns the share of recent meetings nearby in which the windows were far apart. */
  public double getUnalignedShare() {
    // The longer a device stays alone, the more probable it is that the others already agree.
    long aloneMicros =
        isVerified() || !options.merging() ? 0 : clock.getMonotonicMicros() - bootMicros;
    return agreement.unalignedShare()
        * Estimates.computeDecay(aloneMicros - Micros.DAY, Micros.DAY);
  }

  /** Returns the mean difference from a peer's clock if none is met for {@code aheadMicros}. */
  public double predictErrorMicros(long aheadMicros) {
    return agreement.predictErrorMicros(
            slotClock.predictDeviationMicros(clock.getMonotonicMicros() + aheadMicros))
        + slotClock.predictGroupErrorMicros(clock.getMonotonicMicros() + aheadMicros);
  }

  /** Returns the share of recent meetings that repeated one of the last hours. */
  public double getRepeatShare() {
    return repeatShare;
  }

  /** Sets whether the device is in a crowd, whose members come from distant villages. */
  public void setInCrowd(boolean inCrowd) {
    this.inCrowd = inCrowd;
  }

  /** Sets whether the device's village is rarely visited. Its clock then moves no other village. */
  public void setInHamlet(boolean inHamlet) {
    this.inHamlet = inHamlet;
  }

  /** Sets how busy the device is. */
  public void setActivity(double contactsPerDay) {
    slotClock.setActivity(contactsPerDay);
  }

  /** Writes the report for a peer whose recent {@code beacon} this device may have heard. */
  public void writeReport(ByteWriter writer, RadioEvent.@Nullable BeaconHeard beacon) {
    new ClockReport(
            bootId,
            (int) clock.getMonotonicMicros(),
            captureState(),
            slotClock.getRootOffset(),
            agreement,
            inHamlet,
            measureOffset(beacon))
        .write(writer);
  }

  /**
   * Reads a peer's report, and merges it if either device heard a recent beacon of the other.
   *
   * @param outsider whether the peer belongs to another village
   */
  public void mergeReport(
      ByteReader reader, int peerIndex, boolean outsider, RadioEvent.@Nullable BeaconHeard beacon) {
    ClockReport report = ClockReport.read(reader);
    if (!options.merging() || (report.inHamlet() && !inHamlet && outsider && isVerified())) {
      return;
    }
    OptionalInt heard = measureOffset(beacon);
    if (heard.isPresent() && isPlausible(report, heard.getAsInt())) {
      mergeClock(report, peerIndex, heard.getAsInt());
    } else if (report.offsetMicros().isPresent()
        && isPlausible(report, -report.offsetMicros().getAsInt())) {
      mergeClock(report, peerIndex, -report.offsetMicros().getAsInt());
    }
  }

  public void saveState(ByteWriter writer) {
    captureState().write(writer.writeLong(getWallMicros()));
    agreement.write(writer);
  }

  /** Resumes after a boot. The wall clock bridges the downtime until a peer verifies the result. */
  public void restoreState(ByteReader reader) {
    long elapsedMicros = getWallMicros() - reader.readLong();
    ClockState saved = ClockState.read(reader);
    agreement = ClockAgreement.read(reader);
    boolean plausible = elapsedMicros >= 0 && elapsedMicros <= MAX_DOWNTIME_MICROS;
    slotClock.restoreState(saved, plausible ? elapsedMicros : 0);
    lossPrior = plausible && saved.originMillis() != 0 ? RESTORED_LOSS_PRIOR : 1;
  }

  private ClockState captureState() {
    slotClock.advanceTo(clock.getMonotonicMicros());
    return slotClock.getState();
  }

  private long getWallMicros() {
    return Math.max(0, clock.getReading().wallMillis()) * Micros.MILLISECOND;
  }

  private static OptionalInt measureOffset(RadioEvent.@Nullable BeaconHeard beacon) {
    return beacon == null
        ? OptionalInt.empty()
        : OptionalInt.of((int) (beacon.senderMicros() - beacon.receiverMicros()));
  }

  private int computeTransitMicros(ClockReport report, int offsetMicros) {
    return (int) clock.getMonotonicMicros() + offsetMicros - report.monotonicMicros();
  }

  /** Beacons are not authenticated and may precede a reboot; the report has neither defect. */
  private boolean isPlausible(ClockReport report, int offsetMicros) {
    int transitMicros = computeTransitMicros(report, offsetMicros);
    return transitMicros >= -MAX_TIMESTAMP_ERROR_MICROS && transitMicros <= MAX_TRANSIT_MICROS;
  }

  private void mergeClock(ClockReport report, int peerIndex, int offsetMicros) {
    ClockState own = captureState();
    ClockState peer = report.state().advanceTime(computeTransitMicros(report, offsetMicros));
    double independence = skews.computeIndependence(peerIndex, clock.getMonotonicMicros());
    repeatShare = Estimates.interpolate(repeatShare, 1 - independence, REPEAT_SHARE_GAIN);
    SkewEstimator.Skew skew =
        skews.measureSkew(peerIndex, report.bootId(), clock.getMonotonicMicros(), offsetMicros);
    slotClock.mergeState(
        peer, report.rootOffset(), new SlotClock.Meeting(skew, independence, inCrowd));
    long stepMicros = slotClock.getState().slotMicros() - own.slotMicros();
    if (own.verified() && peer.verified()) {
      agreement = agreement.averageWith(report.agreement());
      recordMeeting(own, peer, stepMicros, inCrowd ? 0 : independence);
    } else if (peer.verified()) {
      agreement = report.agreement();
    } else if (captureState().originMillis() != own.originMillis()) {
      agreement = ClockAgreement.INITIAL;
    }
    lossPrior = VERIFIED_LOSS_PRIOR;
  }

  private void recordMeeting(
      ClockState own, ClockState peer, long stepMicros, double independence) {
    long differenceMicros = peer.slotMicros() - own.slotMicros();
    long toleranceMicros =
        own.originMillis() == peer.originMillis()
            ? SlotClock.MAX_AVERAGED_MICROS
            : MAX_ALIGNED_MICROS;
    if (Math.abs(differenceMicros) <= toleranceMicros) {
      agreement =
          agreement.addAlignedMeeting(
              differenceMicros, (own.phaseVariance() + peer.phaseVariance()) / 2, independence);
      formerShare *= Estimates.interpolate(1, FORMER_MEETING_FACTOR, independence);
      // A trip moves a clock in several steps; the peers at home still have the first phase.
      if (Math.abs(stepMicros)
              > MAX_ALIGNED_MICROS + OWN_STEP_DEVIATIONS * Math.sqrt(own.phaseVariance())
          && getFormerShare(0) < RECENT_FORMER_SHARE) {
        keepFormerWindow(own);
      }
    } else {
      ClockState replaced = stepMicros == 0 ? peer : own;
      // A peer on the former timescale was expected, and is no reason to search for others.
      if (stepMicros != 0 || replaced.originMillis() != formerOriginMillis) {
        agreement = agreement.addUnalignedMeeting();
      }
      keepFormerWindow(replaced);
    }
  }

  private void keepFormerWindow(ClockState replaced) {
    if (options.formerWindow()) {
      formerPhase =
          new SlotPhase(clock.getMonotonicMicros(), replaced.slotMicros(), getPhase().rate());
      formerOriginMillis = replaced.originMillis();
      formerShare = INITIAL_FORMER_SHARE;
    }
  }
}
