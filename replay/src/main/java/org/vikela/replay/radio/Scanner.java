package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.RadioState;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.time.EventQueue;

/**
 * A radio's scan. Each window is resolved once, after it has closed, at O(radios in range). With
 * nobody in range a scan causes no events.
 */
final class Scanner {
  /** With more radios in range, reports wait for a multiple of {@link #BATCH_MICROS}. */
  private static final int MAX_UNBATCHED_RADIOS = 16;

  /** Devices whose reports arrive at one instant are stepped in parallel. */
  private static final long BATCH_MICROS = 500_000;

  private final RadioContext context;
  private final ScanQueue scanQueue;
  private final Radio radio;
  private final RadioProfile.Scan limits;
  private final List<Long> startMicros;
  private final Int2LongMap reports = new Int2LongOpenHashMap(2);
  private ScanMode mode;
  private long phaseMicros;

  /** The part of a window that is resolved next, at {@code dueMicros}. */
  private long openMicros;

  private long closeMicros;
  private long dueMicros = EventQueue.NEVER;

  Scanner(RadioContext context, ScanQueue scanQueue, Radio radio, RadioState.Scan state) {
    this.context = context;
    this.scanQueue = scanQueue;
    this.radio = radio;
    limits = context.profile().scan();
    mode = state.mode();
    phaseMicros = state.phaseMicros();
    startMicros = new ArrayList<>(state.startMicros());
    reports.defaultReturnValue(-RadioProfile.UNLIMITED_MICROS);
    state.reports().forEach(report -> reports.put(report.address(), report.timeMicros()));
  }

  RadioState.Scan exportState() {
    List<RadioState.Report> recent = new ArrayList<>();
    reports
        .int2LongEntrySet()
        .forEach(
            entry -> recent.add(new RadioState.Report(entry.getIntKey(), entry.getLongValue())));
    recent.removeIf(report -> !canDial(report.address()));
    recent.sort(Comparator.comparingInt(RadioState.Report::address));
    return new RadioState.Scan(mode, phaseMicros, List.copyOf(startMicros), recent);
  }

  double getDutyCycle() {
    return mode.getDutyCycle();
  }

  /** Returns whether {@code address} was reported recently enough to be dialled. */
  boolean canDial(int address) {
    return context.getNowMicros() - reports.get(address)
        <= context.profile().link().addressTtlMicros();
  }

  /** Forgets the reports and the starts, as a boot does. */
  void clearHistory() {
    reports.clear();
    startMicros.clear();
  }

  /** Stops the scan, and starts one in {@code requested} mode if the start limit allows it. */
  void setMode(ScanMode requested) {
    long nowMicros = context.getNowMicros();
    if (dueMicros != EventQueue.NEVER && openMicros < nowMicros) {
      closeMicros = Math.min(closeMicros, nowMicros);
      resolveWindow();
    }
    cancelWindow();
    startMicros.removeIf(timeMicros -> nowMicros - timeMicros >= limits.startWindowMicros());
    if (requested == ScanMode.OFF || startMicros.size() >= limits.maxStarts()) {
      mode = ScanMode.OFF;
    } else {
      startMicros.add(nowMicros);
      startScan(limits.alwaysContinuous() ? ScanMode.CONTINUOUS : requested);
      scheduleDowngrade();
    }
  }

  /** Schedules the drop of a fast mode to low power. */
  void scheduleDowngrade() {
    long downgradeMicros = getDowngradeMicros();
    if (downgradeMicros < RadioProfile.UNLIMITED_MICROS) {
      radio.scheduleAction(
          downgradeMicros,
          () -> {
            if (downgradeMicros == getDowngradeMicros()) {
              closeMicros = Math.min(closeMicros, downgradeMicros);
              startScan(ScanMode.LOW_POWER);
              radio.updateLoad();
            }
          });
    }
  }

  /** Ensures that the next window is resolved; called when the radio or its range has changed. */
  void resumeWindows() {
    if (dueMicros == EventQueue.NEVER) {
      scheduleWindow(context.getNowMicros());
    }
  }

  /** Drops the current window with what it has heard. */
  void cancelWindow() {
    dueMicros = EventQueue.NEVER;
  }

  /** Returns whether a window is due now, once for each window. */
  boolean takeDueWindow() {
    boolean due = dueMicros == context.getNowMicros();
    if (due) {
      dueMicros = EventQueue.NEVER;
    }
    return due;
  }

  void scheduleNextWindow() {
    scheduleWindow(closeMicros);
  }

  /** Samples the adverts of the window, and reports them. Changes no other radio. */
  void resolveWindow() {
    if (!radio.isOn()) {
      return;
    }
    List<Radio> peers = radio.range.listRadios();
    double advertsPerSecond = 0;
    for (Radio peer : peers) {
      advertsPerSecond += peer == radio ? 0 : peer.advertiser.getAdvertsPerSecond();
    }
    double survival = context.profile().advert().getSurvivalProbability(advertsPerSecond);
    Radio[] heardPeers = new Radio[peers.size()];
    long[] heardMicros = new long[peers.size()];
    int heardCount = 0;
    long lastMicros = -1;
    for (Radio peer : peers) {
      long timeMicros = findHeardAdvert(peer, closeMicros, survival);
      if (timeMicros >= 0) {
        lastMicros = Math.max(lastMicros, timeMicros);
        heardPeers[heardCount] = peer;
        heardMicros[heardCount++] = timeMicros;
      }
    }
    if (lastMicros >= 0) {
      radio.settleLedger().wakeProcessor(context.getArrivalMicros(), false);
      // A window that is longer than a wake costs two if its adverts are that far apart.
      long limitMicros = lastMicros - context.profile().cpu().wakeMicros();
      if (limitMicros > openMicros
          && peers.stream().anyMatch(peer -> findHeardAdvert(peer, limitMicros, survival) >= 0)) {
        radio.ledger.chargePastWake();
      }
      reportAdverts(heardPeers, heardMicros, heardCount);
    }
  }

  /**
   * Returns the last advert of {@code peer} heard in the window before {@code limitMicros}, or -1.
   */
  private long findHeardAdvert(Radio peer, long limitMicros, double survival) {
    long timeMicros = peer == radio ? -1 : peer.advertiser.findAdvertBefore(limitMicros);
    while (timeMicros >= openMicros) {
      if (survival == 1
          || context.drawUniform(RandomStream.ADVERT_LOSS, radio.address, peer.address, timeMicros)
              < survival) {
        return radio.range.wasInRange(peer, timeMicros) ? timeMicros : -1;
      }
      timeMicros = peer.advertiser.findAdvertBefore(timeMicros);
    }
    return -1;
  }

  /** Delivers those of the first {@code count} adverts that pass the repeat filter. */
  private void reportAdverts(Radio[] peers, long[] heardMicros, int count) {
    // In a loop of their own, the cache misses of these look-ups overlap.
    long[] reportedMicros = new long[count];
    for (int index = 0; index < count; index++) {
      reportedMicros[index] = reports.get(peers[index].address);
    }
    long arrivalMicros = context.getArrivalMicros();
    List<TimedEvent> events = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      Radio peer = peers[index];
      radio.range.markHeard(peer, arrivalMicros);
      Advertiser.Report report = peer.advertiser.getReport(heardMicros[index]);
      if (closeMicros - reportedMicros[index] > RadioEvent.AdvertHeard.REPEAT_FILTER_MICROS
          || report.changeMicros() > reportedMicros[index]) {
        reports.put(peer.address, heardMicros[index]);
        events.add(new TimedEvent(arrivalMicros, report.event()));
      }
    }
    radio.deliverEvents(events);
  }

  private long getDowngradeMicros() {
    return mode == ScanMode.OFF || mode == ScanMode.LOW_POWER
        ? EventQueue.NEVER
        : startMicros.get(startMicros.size() - 1) + limits.downgradeMicros();
  }

  /** A continuous scan has no phase, so all of them are resolved at the same instants. */
  private void startScan(ScanMode nextMode) {
    mode = nextMode;
    double phase =
        context.drawUniform(RandomStream.SCAN_PHASE, radio.address, context.getNowMicros(), 0);
    phaseMicros = mode == ScanMode.CONTINUOUS ? 0 : (long) (phase * mode.getPeriodMicros());
    resumeWindows();
  }

  private void scheduleWindow(long fromMicros) {
    if (mode == ScanMode.OFF || !radio.isOn() || radio.range.isEmpty()) {
      return;
    }
    long windowMicros =
        fromMicros - Math.floorMod(fromMicros - phaseMicros, mode.getPeriodMicros());
    if (windowMicros + mode.getWindowMicros() <= fromMicros) {
      windowMicros += mode.getPeriodMicros();
    }
    openMicros = Math.max(fromMicros, windowMicros);
    closeMicros = windowMicros + mode.getWindowMicros();
    boolean batched = radio.range.listRadios().size() > MAX_UNBATCHED_RADIOS;
    dueMicros =
        Math.max(
            context.getNowMicros(),
            closeMicros + (batched ? Math.floorMod(-closeMicros, BATCH_MICROS) : 0));
    scanQueue.addScanner(this, dueMicros);
  }
}
