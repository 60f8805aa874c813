package org.vikela.core.discovery.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

class SynchronizerTest {
  private static final ClockOptions OPTIONS = new ClockOptions(true, true, true, true, true);
  private static final long WALL_EPOCH_MICROS = 20_000 * Micros.DAY;
  private static final long TOLERANCE_MICROS = 5 * Micros.MILLISECOND;

  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMicros;
  private int handsetCount;
  private final Handset first = new Handset(30);
  private final Handset second = new Handset(-20);

  /** A synchronizer on a hardware clock with constant drift. */
  private final class Handset {
    private final int index = handsetCount++;
    private final double driftPpm;
    private long monotonicOriginMicros = random.nextLong(Micros.DAY);
    private long wallOriginMicros = WALL_EPOCH_MICROS + random.nextLong(Micros.HOUR);
    private DeviceClock clock;
    private Synchronizer synchronizer;

    Handset(double driftPpm) {
      this.driftPpm = driftPpm;
      clock = Kernel.resumeClock(new MemoryStore(), takeReading());
      synchronizer = new Synchronizer(clock, random, OPTIONS);
    }

    Synchronizer getSynchronizer() {
      clock.advance(takeReading());
      return synchronizer;
    }

    long getSlotMicros() {
      return getSynchronizer().getPhase().slotMicros();
    }

    void rebootAfter(long downtimeMicros, long wallStepMicros) {
      ByteWriter row = new ByteWriter();
      getSynchronizer().saveState(row);
      nowMicros += downtimeMicros;
      wallOriginMicros += wallStepMicros;
      monotonicOriginMicros = -nowMicros;
      clock = Kernel.resumeClock(new MemoryStore(), takeReading());
      synchronizer = new Synchronizer(clock, random, OPTIONS);
      synchronizer.restoreState(new ByteReader(row.toByteArray()));
    }

    byte[] createReport(RadioEvent.@Nullable BeaconHeard beacon) {
      ByteWriter report = new ByteWriter();
      getSynchronizer().writeReport(report, beacon);
      return report.toByteArray();
    }

    RadioEvent.BeaconHeard hearBeacon(Handset sender) {
      return new RadioEvent.BeaconHeard(
          sender.index,
          new byte[0],
          sender.takeReading().monotonicMicros(),
          takeReading().monotonicMicros());
    }

    Reading takeReading() {
      long hardwareMicros = nowMicros + Math.round(nowMicros * driftPpm / 1e6);
      return new Reading(
          monotonicOriginMicros + hardwareMicros,
          (wallOriginMicros + hardwareMicros) / Micros.MILLISECOND,
          0,
          0);
    }
  }

  @Test
  void oneBeaconInOneDirectionAlignsBothClocks() {
    exchangeReports(first, second);

    assertThat(first.getSlotMicros()).isCloseTo(second.getSlotMicros(), within(TOLERANCE_MICROS));
  }

  @Test
  void repeatMeetingsRemoveASkewOfFourSecondsADay() {
    calibratePair();
    nowMicros += Micros.DAY;

    assertThat(first.getSlotMicros()).isCloseTo(second.getSlotMicros(), within(TOLERANCE_MICROS));
  }

  @Test
  void youngerTimescaleYieldsAndKeepsItsFormerWindow() {
    calibratePair();
    Handset visitor = new Handset(0);
    Handset companion = new Handset(0);
    exchangeReports(visitor, companion);
    long expectedMicros = first.getSlotMicros();

    exchangeReports(visitor, first);

    assertThat(first.getSlotMicros()).isEqualTo(expectedMicros);
    assertThat(visitor.getSlotMicros()).isCloseTo(expectedMicros, within(TOLERANCE_MICROS));
    assertThat(visitor.getSynchronizer().getFormerPhase().slotMicros())
        .isCloseTo(companion.getSlotMicros(), within(TOLERANCE_MICROS));
    assertThat(visitor.getSynchronizer().getFormerShare(0)).isGreaterThan(0.1);
    assertThat(visitor.getSynchronizer().getFormerShare(5 * Micros.DAY)).isLessThan(0.001);
  }

  @Test
  void olderTimescaleOfAHamletDoesNotMoveAVisitor() {
    calibratePair();
    first.getSynchronizer().setInHamlet(true);
    Handset visitor = new Handset(0);
    exchangeReports(visitor, new Handset(0));
    long expectedMicros = visitor.getSlotMicros();

    exchangeReports(visitor, first);

    assertThat(visitor.getSlotMicros()).isEqualTo(expectedMicros);
  }

  @Test
  void timescalesOfEqualAgeHaveOneOrderWhateverTheClockError() {
    ClockState earlier = createState(Micros.DAY, 1_000);

    for (long errorMicros : List.of(-Micros.SECOND, Micros.SECOND)) {
      ClockState later = createState(Micros.DAY + 117 * Micros.SECOND + errorMicros, 118_000);
      assertThat(earlier.hasPrecedenceOver(later)).isTrue();
      assertThat(later.hasPrecedenceOver(earlier)).isFalse();
    }
  }

  @Test
  void wallClockBridgesAReboot() {
    calibratePair();

    first.rebootAfter(5 * Micros.HOUR, 0);

    assertThat(first.getSlotMicros()).isCloseTo(second.getSlotMicros(), within(TOLERANCE_MICROS));
    assertThat(first.getSynchronizer().isVerified()).isFalse();
  }

  @Test
  void rebootWithAWrongWallClockDoesNotMovePeers() {
    for (long stepMicros : List.of(2 * Micros.SECOND, 3 * Micros.DAY, -WALL_EPOCH_MICROS)) {
      calibratePair();
      first.rebootAfter(Micros.HOUR, stepMicros);
      long expectedMicros = second.getSlotMicros();

      exchangeReports(first, second);

      assertThat(second.getSlotMicros()).isEqualTo(expectedMicros);
      nowMicros += Micros.DAY;
      assertThat(first.getSlotMicros()).isCloseTo(second.getSlotMicros(), within(TOLERANCE_MICROS));
    }
  }

  @Test
  void fastClockThatReturnsAfterWeeksDoesNotMovePeers() {
    Handset absent = new Handset(100);
    exchangeReports(first, absent);
    calibratePair();
    long expectedMicros = first.getSlotMicros();

    exchangeReports(absent, first);

    assertThat(first.getSlotMicros()).isEqualTo(expectedMicros);
    assertThat(absent.getSlotMicros()).isCloseTo(expectedMicros, within(TOLERANCE_MICROS));
  }

  @Test
  void beaconFromBeforeThePeersRebootIsRefused() {
    RadioEvent.BeaconHeard beacon = first.hearBeacon(second);
    second.rebootAfter(Micros.MINUTE, 0);

    first
        .getSynchronizer()
        .mergeReport(new ByteReader(second.createReport(null)), second.index, true, beacon);

    assertThat(first.getSynchronizer().isVerified()).isFalse();
  }

  @Test
  void corruptReportIsRefusedOrLeavesFiniteEstimates() {
    int refusedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      nowMicros += Micros.MINUTE;
      byte[] report = second.createReport(null);
      for (int count = 0; count < 4; count++) {
        report[random.nextInt(report.length)] = (byte) random.nextInt();
      }
      try {
        first
            .getSynchronizer()
            .mergeReport(new ByteReader(report), second.index, true, first.hearBeacon(second));
      } catch (MalformedDataException e) {
        refusedCount++;
      }
      assertThat(first.getSynchronizer().getPhase().rate()).isBetween(-0.002, 0.002);
      assertThat(first.getSynchronizer().predictErrorMicros(0)).isFinite().isPositive();
      assertThat(first.getSynchronizer().getUnalignedShare()).isBetween(0.0, 1.0);
    }
    assertThat(refusedCount).isPositive();
  }

  private static ClockState createState(long slotMicros, long originMillis) {
    return new ClockState(
        slotMicros, originMillis, true, 0, RateEstimate.INITIAL, new RootElection().getView(0));
  }

  private void calibratePair() {
    for (int meeting = 0; meeting < 60; meeting++) {
      nowMicros += 12 * Micros.HOUR;
      exchangeReports(first, second);
    }
  }

  private static void exchangeReports(Handset listener, Handset sender) {
    RadioEvent.BeaconHeard beacon = listener.hearBeacon(sender);
    byte[] listenerReport = listener.createReport(beacon);
    listener
        .getSynchronizer()
        .mergeReport(new ByteReader(sender.createReport(null)), sender.index, true, beacon);
    sender
        .getSynchronizer()
        .mergeReport(new ByteReader(listenerReport), listener.index, true, null);
  }
}
