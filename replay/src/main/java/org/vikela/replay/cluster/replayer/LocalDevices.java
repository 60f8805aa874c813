package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;

/** This replayer's devices and their host processes. Every step of one passes here. Thread-safe. */
final class LocalDevices implements HandsetDriver {
  private record Host(ProcessLink link, List<Integer> devices) {}

  private final RunSettings settings;
  private final Consumer<HistoryRecord> history;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Integer, StepLog> logsByDevice = new HashMap<>();
  private final Map<Integer, HandsetDriver> driversByDevice = new HashMap<>();
  private final HandsetDriver driver =
      new RoutingDriver(device -> Objects.requireNonNull(driversByDevice.get(device)));

  LocalDevices(RunSettings settings, Consumer<HistoryRecord> history) {
    this.settings = settings;
    this.history = history;
  }

  /** Adds the next host; called before any other thread uses this object. */
  void addHost(ProcessLink link, List<Integer> devices) {
    hosts.add(new Host(link, devices));
    HandsetDriver hostDriver = link::stepHandsets;
    for (int device : devices) {
      logsByDevice.put(device, new StepLog());
      driversByDevice.put(device, hostDriver);
    }
  }

  Set<Integer> getDevices() {
    return logsByDevice.keySet();
  }

  ProcessLink getHostLink(int host) {
    return hosts.get(host).link();
  }

  List<Integer> getHostDevices(int host) {
    return hosts.get(host).devices();
  }

  void countTick() {
    hosts.forEach(host -> host.link().countTick());
  }

  /** See {@link StepLog#recoverState}. */
  DeviceState recoverState(DeviceState state) {
    return getLog(state.device()).recoverState(state, settings);
  }

  /** Notes that the device continues from {@code recovered}, with a reboot. */
  void beginOutage(DeviceState recovered) {
    getLog(recovered.device())
        .beginOutage(Math.max(recovered.timeMicros(), recovered.process().busyUntilMicros()));
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    requests.forEach(request -> getLog(request.device()).recordRequest(request));
    return driver
        .stepHandsets(requests)
        .thenApply(
            replies -> {
              for (int index = 0; index < replies.size(); index++) {
                HandsetRequest request = requests.get(index);
                getLog(request.device()).recordReply(request, replies.get(index), history);
              }
              return replies;
            });
  }

  private StepLog getLog(int device) {
    return Objects.requireNonNull(logsByDevice.get(device), "the device is not local");
  }
}
