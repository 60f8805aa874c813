package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.uplink.Grant;
import org.vikela.replay.uplink.GroupId;
import org.vikela.replay.uplink.GroupReport;
import org.vikela.replay.uplink.Packet;
import org.vikela.replay.uplink.Promise;

/**
 * This replayer's groups at the router of a peer. Each new connection gets their latest reports and
 * the latest promises, so the router needs no checkpoint.
 */
final class OutboundGroups implements GroupChannel {
  private static final GroupId NO_GROUP = new GroupId(-1, 0);

  /** {@code report} has no packets and no promises. */
  private record Registration(GroupReport report, Consumer<Grant> recipient) {}

  private final Map<GroupId, Registration> registrations = new HashMap<>();
  private final Map<Integer, Promise> promisesByDevice = new HashMap<>();
  private final List<Packet> unsentPackets = new ArrayList<>();
  private final ProcessLink link;
  private final Supplier<List<Promise>> homePromises;

  /** {@code homePromises} lists those of the local devices, which may have been given elsewhere. */
  OutboundGroups(ProcessLink link, Supplier<List<Promise>> homePromises) {
    this.link = link;
    this.homePromises = homePromises;
  }

  void submitReport(GroupReport report, Consumer<Grant> recipient) {
    report.promises().forEach(this::recordPromise);
    Registration registration =
        new Registration(report.withLimit(report.waiting(), report.limitMicros()), recipient);
    if (report.members().isEmpty()) {
      registrations.remove(report.group());
    } else {
      registrations.put(report.group(), registration);
    }
    if (!link.sendMessage(new Message.Report(report))) {
      unsentPackets.addAll(report.packets());
      skipRouter(registration);
    }
  }

  void submitPromises(List<Promise> promises) {
    promises.forEach(this::recordPromise);
    link.sendMessage(new Message.Promises(promises));
  }

  @Override
  public void onAttached() {
    returnPackets(List.copyOf(unsentPackets));
    unsentPackets.clear();
    homePromises.get().forEach(this::recordPromise);
    link.sendMessage(new Message.Promises(List.copyOf(promisesByDevice.values())));
    registrations.values().forEach(entry -> link.sendMessage(new Message.Report(entry.report())));
  }

  @Override
  public void onDisconnectedTick(boolean peerDone) {
    List.copyOf(registrations.values()).forEach(this::skipRouter);
  }

  @Override
  public void handleMessage(Message message) {
    if (message instanceof Message.Granted granted) {
      acceptGrant(granted.grant());
    }
  }

  private void acceptGrant(Grant grant) {
    Registration registration = registrations.get(grant.group());
    if (registration == null) {
      returnPackets(grant.packets());
      return;
    }
    GroupReport report = registration.report();
    if (report.ticket() == grant.ticket()) {
      registrations.put(
          grant.group(),
          new Registration(report.withLimit(false, grant.limitMicros()), registration.recipient()));
    }
    registration.recipient().accept(grant);
  }

  /** Within the outage window, a waiting group runs its next event, and its packets are lost. */
  private void skipRouter(Registration registration) {
    GroupReport report = registration.report();
    if (report.waiting() && link.maySkipInterval(report.boundMicros(), report.boundMicros())) {
      unsentPackets.clear();
      acceptGrant(new Grant(report.group(), report.ticket(), report.boundMicros() + 1, List.of()));
    }
  }

  private void returnPackets(List<Packet> packets) {
    if (!packets.isEmpty()) {
      link.sendMessage(new Message.Report(GroupReport.returnPackets(NO_GROUP, packets)));
    }
  }

  private void recordPromise(Promise promise) {
    promisesByDevice.merge(promise.device(), promise, Promise::selectLater);
  }
}
