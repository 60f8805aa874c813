package org.vikela.replay.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Installation;
import org.vikela.scenario.NarrowbandLink;

/** Devices that react to every event at random, so that one late packet changes the rest. */
class SynchronizationTest {
  private static final int HUB_COUNT = 2;
  private static final int DEVICE_COUNT = 12;
  private static final int DURATION_SECONDS = 600;

  private static final class RandomDevice {
    private final Random random;
    private final List<Long> linkIds = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private final Set<Integer> idleModems = new TreeSet<>();
    private boolean dialing;

    RandomDevice(long seed) {
      random = new Random(seed);
    }

    HandsetReply runStep(HandsetRequest request) {
      if (request.reboot()) {
        linkIds.clear();
        idleModems.clear();
        dialing = false;
      }
      log.add(request.timeMicros() + " " + request.reading());
      request.events().forEach(this::handleEvent);
      List<RadioCommand> commands = new ArrayList<>();
      int choice = random.nextInt(20);
      if (!dialing && (linkIds.isEmpty() || choice == 0)) {
        dialing = true;
        commands.add(new RadioCommand.OpenUplink("device-" + random.nextInt(HUB_COUNT)));
      } else if (!linkIds.isEmpty() && choice < 3) {
        commands.add(new RadioCommand.Close(linkIds.remove(0)));
      } else if (!linkIds.isEmpty() && choice < 12) {
        commands.add(
            new RadioCommand.Send(
                linkIds.get(random.nextInt(linkIds.size())),
                ScriptedRun.createFrames(1 + random.nextInt(2), 1 + random.nextInt(3_000)),
                random.nextBoolean()));
      }
      for (int modemIndex : List.copyOf(idleModems)) {
        if (random.nextInt(8) == 0) {
          idleModems.remove(modemIndex);
          commands.add(
              new RadioCommand.TransmitFrame(modemIndex, new byte[5 + 25 * random.nextInt(8)]));
        }
      }
      // Multiples of the latency make events of different sources coincide.
      long timerMicros = request.reading().monotonicMicros() + 300_000L * (1 + random.nextInt(20));
      return new HandsetReply.Stepped(new DeviceOutput(commands, timerMicros, choice % 2, 0), 0);
    }

    private void handleEvent(RadioEvent event) {
      log.add(
          event instanceof RadioEvent.FramesReceived frames
              ? "frames " + frames.linkId()
              : event instanceof RadioEvent.FrameHeard heard
                  ? "heard " + heard.bytes().length
                  : event.toString());
      if (event instanceof RadioEvent.ModemChanged changed && changed.profile() != null) {
        idleModems.add(changed.modemIndex());
      } else if (event instanceof RadioEvent.FrameTransmitted transmitted) {
        idleModems.add(transmitted.modemIndex());
      } else if (event instanceof RadioEvent.UplinkOpened opened) {
        linkIds.add(opened.linkId());
        dialing &= opened.endpoint() == null;
      } else if (event instanceof RadioEvent.UplinkFailed) {
        dialing = false;
      } else if (event instanceof RadioEvent.LinkClosed closed) {
        linkIds.remove(closed.linkId());
      }
    }
  }

  static IntStream streamSeeds() {
    return IntStream.range(0, 15);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void stepsDoNotDependOnTheOrderOfTasks(int seed) {
    assertOrderIndependence(seed, 0, "frames");
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void stepsOfGatewaysDoNotDependOnTheOrderOfTasks(int seed) {
    assertOrderIndependence(seed, 12, "heard");
  }

  @Test
  void deviceWithNoUplinkDoesNotWaitForTheHub() {
    ScriptedRun run = new ScriptedRun(DURATION_SECONDS);
    run.setInstallation(0, Installation.HUB);
    run.addCoverage(0, DURATION_SECONDS, 1, 1_000);
    run.addCommand(100, 0, new RadioCommand.Reset());
    run.addCommand(500, 1, new RadioCommand.Reset());
    List<Integer> order = new ArrayList<>();
    run.setInterceptor(
        request -> {
          if (request.timeMicros() >= 100_000_000) {
            order.add(request.device());
          }
          return Optional.empty();
        });
    run.runScenario();

    assertThat(order).containsExactly(1, 1, 0, 0);
  }

  private static void assertOrderIndependence(int seed, int linkCount, String frequentEvent) {
    List<String> expected = runScenario(seed, linkCount, taskCount -> 0);

    assertThat(expected.stream().filter(line -> line.startsWith(frequentEvent)))
        .hasSizeGreaterThan(50);
    assertThat(runScenario(seed, linkCount, taskCount -> taskCount - 1)).isEqualTo(expected);
    assertThat(runScenario(seed, linkCount, new Random(seed)::nextInt)).isEqualTo(expected);
  }

  private static List<String> runScenario(int seed, int linkCount, IntUnaryOperator taskSelector) {
    Random random = new Random(seed);
    ScriptedRun run = createRun(random);
    for (int index = 0; index < linkCount; index++) {
      addLink(run, random);
    }
    Map<Integer, RandomDevice> devices = new HashMap<>();
    for (int device = 0; device < DEVICE_COUNT; device++) {
      devices.put(device, new RandomDevice(100L * seed + device));
    }
    run.setInterceptor(
        request ->
            Optional.ofNullable(devices.get(request.device()))
                .map(device -> device.runStep(request)));
    run.setTaskSelector(taskSelector);
    run.runScenario();

    List<String> lines = new ArrayList<>();
    devices.values().forEach(device -> lines.addAll(device.log));
    run.listRecords(HistoryRecord.UplinkTotals.class).stream()
        .map(Object::toString)
        .sorted()
        .forEach(lines::add);
    return lines;
  }

  /** Links odd devices, of which one is a hub. At 4,000 bit/s, airtimes are multiples of 50 ms. */
  private static void addLink(ScriptedRun run, Random random) {
    int first = random.nextInt(DEVICE_COUNT / 2 - 1);
    int second = first + 1 + random.nextInt(DEVICE_COUNT / 2 - first - 1);
    long startMicros = random.nextInt(DURATION_SECONDS / 2) * 1_000_000L;
    run.addLink(
        new NarrowbandLink(
            startMicros,
            startMicros + DURATION_SECONDS / 2 * 1_000_000L,
            2 * first + 1,
            2 * second + 1,
            "channel-" + random.nextInt(2),
            4_000,
            0.1));
  }

  private static ScriptedRun createRun(Random random) {
    ScriptedRun run = new ScriptedRun(DURATION_SECONDS);
    for (int device = 0; device < DEVICE_COUNT; device++) {
      if (device < HUB_COUNT) {
        run.setInstallation(device, Installation.HUB);
      }
      for (int start = random.nextInt(30); device >= HUB_COUNT && start < DURATION_SECONDS; ) {
        int end = start + 1 + random.nextInt(100);
        run.addCoverage(start, end, device, 1_440L << random.nextInt(5));
        start = end + random.nextInt(3) * random.nextInt(30);
      }
      FaultKind kind =
          List.of(FaultKind.CRASH, FaultKind.PAUSE, FaultKind.RADIO_OFF).get(device % 3);
      run.addFault(random.nextInt(DURATION_SECONDS), device, kind, random.nextInt(30), 0);
    }
    for (int index = 0; index < 80; index++) {
      int start = random.nextInt(DURATION_SECONDS - 20);
      int first = random.nextInt(DEVICE_COUNT - 1);
      run.addContact(
          start,
          start + 1 + random.nextInt(19),
          first,
          first + 1 + random.nextInt(DEVICE_COUNT - first - 1));
    }
    return run;
  }
}
