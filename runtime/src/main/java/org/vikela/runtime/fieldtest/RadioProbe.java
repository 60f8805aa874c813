package org.vikela.runtime.fieldtest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.ScanMode;

/** The measuring end of a radio test. */
public final class RadioProbe {
  private static final Logger LOG = LoggerFactory.getLogger(RadioProbe.class);

  /** A transfer is doubled until it lasts this long, so that its round trip is a small part. */
  private static final double MIN_TRANSFER_SECONDS = 2;

  private static final int MAX_FRAME_COUNT = 1 << 13;

  /** The stages in order. */
  public enum Stage {
    SEARCH,
    DIALS,
    ADVERTS,
    DISCOVERY,
    BLE_RATE,
    WIFI
  }

  /**
   * The number of trials of each stage.
   *
   * @param transferCount for each bearer, each on a new link
   */
  public record Plan(int dialCount, int advertCount, int discoveryCount, int transferCount) {
    public static final Plan DEFAULT = new Plan(40, 100, 20, 3);
  }

  private final BlockingRadio radio;
  private final ProbeClient client;
  private final Samples samples;
  private final Consumer<Stage> stageListener;

  RadioProbe(BlockingRadio radio, Samples samples, Consumer<Stage> stageListener) {
    this.radio = radio;
    this.samples = samples;
    this.stageListener = stageListener;
    client = new ProbeClient(radio);
  }

  /** Adds to the samples until the plan is complete or the responder is unreachable. */
  void runPlan(Plan plan) throws TimeoutException {
    startStage(Stage.SEARCH, ScanMode.CONTINUOUS);
    client.waitForResponder();
    startStage(Stage.DIALS, ScanMode.CONTINUOUS);
    for (int index = 0; index < plan.dialCount(); index++) {
      measureDial();
    }
    startStage(Stage.ADVERTS, ScanMode.CONTINUOUS);
    measureAdvertLoss(plan.advertCount());
    startStage(Stage.DISCOVERY, ScanMode.LOW_POWER);
    runTrials(
        plan.discoveryCount(), index -> measureDiscovery((index + 0.5) / plan.discoveryCount()));
    startStage(Stage.BLE_RATE, ScanMode.LOW_POWER);
    runTrials(plan.transferCount(), index -> measureRateAndClose(Quantity.BLE_RATE));
    startStage(Stage.WIFI, ScanMode.LOW_POWER);
    runTrials(plan.transferCount(), index -> measureGroup());
    stopResponder();
  }

  private void startStage(Stage stage, ScanMode scanMode) {
    stageListener.accept(stage);
    radio.executeCommand(new RadioCommand.SetScan(scanMode));
  }

  private void runTrials(int trialCount, IOIntConsumer trial) throws TimeoutException {
    for (int index = 0; index < trialCount; index++) {
      client.openLink();
      try {
        trial.accept(index);
        samples.addValue(Quantity.LINK_FAILURE, 0);
      } catch (IOException e) {
        LOG.info("Trial {} failed: {}", index, e.getMessage());
        samples.addValue(Quantity.LINK_FAILURE, 1);
        client.closeLink();
      }
    }
  }

  private void measureDial() throws TimeoutException {
    long startMicros = radio.getMicros();
    boolean opened = client.dialResponder();
    double seconds = radio.getSecondsSince(startMicros);
    if (opened) {
      client.closeLink();
    } else {
      // A dial to a responder that has left is no sample.
      client.waitForResponder();
    }
    samples.addValue(Quantity.DIAL_SECONDS, seconds);
    samples.addValue(Quantity.DIAL_FAILURE, opened ? 0 : 1);
  }

  /**
   * A radio filters repeated adverts, so they cannot be counted. But each lost advert delays the
   * first report by one interval, and the shortest delay is the latency with no loss.
   */
  private void measureAdvertLoss(int trialCount) throws TimeoutException {
    List<Double> delays = new ArrayList<>();
    runTrials(
        trialCount,
        index -> {
          // Timed from the request: a late reply would shorten the minimum, and add a loss to all.
          long startMicros = radio.getMicros();
          client.timeNewAdvert(ProbeMessage.ADVERTISE_1000_MILLIS);
          delays.add(radio.getSecondsSince(startMicros));
        });
    for (double seconds : delays) {
      double excessSeconds = seconds - Collections.min(delays);
      long lostCount = Math.round(excessSeconds * AdvertInterval.MILLIS_1000.getAdvertsPerSecond());
      for (long index = 0; index <= lostCount; index++) {
        samples.addValue(Quantity.ADVERT_LOSS, index < lostCount ? 1 : 0);
      }
    }
  }

  /** The last trial ended in a scan window, so this one starts at {@code phase} of the period. */
  private void measureDiscovery(double phase) throws IOException {
    client.sleepMicros((long) (phase * ScanMode.LOW_POWER.getPeriodMicros()));
    samples.addValue(
        Quantity.DISCOVERY_SECONDS, client.timeNewAdvert(ProbeMessage.ADVERTISE_250_MILLIS));
  }

  private void measureRateAndClose(Quantity rate) throws IOException {
    int frameCount = 1;
    double seconds = client.timeTransfer(frameCount);
    while (seconds < MIN_TRANSFER_SECONDS && frameCount < MAX_FRAME_COUNT) {
      frameCount *= 2;
      seconds = client.timeTransfer(frameCount);
    }
    samples.addValue(rate, frameCount / seconds * ProbeClient.DATA_FRAME_BYTES);
    client.closeLink();
  }

  /** A radio may create its group at the first join, so a second join separates the two times. */
  private void measureGroup() throws IOException {
    long createMicros = radio.getMicros();
    client.executeRequest(ProbeMessage.CREATE_GROUP);
    if (!joinOrClose()) {
      return;
    }
    double totalSeconds = radio.getSecondsSince(createMicros);
    client.leaveGroup();
    long joinMicros = radio.getMicros();
    if (joinOrClose()) {
      double joinSeconds = radio.getSecondsSince(joinMicros);
      samples.addValue(Quantity.JOIN_SECONDS, joinSeconds);
      samples.addValue(Quantity.CREATE_SECONDS, Math.max(0, totalSeconds - joinSeconds));
      measureRateAndClose(Quantity.WIFI_RATE);
    }
  }

  private boolean joinOrClose() throws IOException {
    boolean joined = client.joinGroup();
    samples.addValue(Quantity.JOIN_FAILURE, joined ? 0 : 1);
    if (!joined) {
      client.closeLink();
    }
    return joined;
  }

  private void stopResponder() {
    try {
      client.openLink();
      client.executeRequest(ProbeMessage.FINISH);
    } catch (IOException | TimeoutException e) {
      LOG.info("The responder will stop at its idle timeout: {}", e.getMessage());
    }
  }
}
