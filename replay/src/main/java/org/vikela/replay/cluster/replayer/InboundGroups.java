package org.vikela.replay.cluster.replayer;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.GroupId;
import org.vikela.replay.uplink.GroupReport;
import org.vikela.replay.uplink.PacketRouter;

/** One peer's groups at this replayer's router. They end with the connection. */
final class InboundGroups implements GroupChannel {
  private final Set<GroupId> groups = new HashSet<>();
  private final ProcessLink link;
  private final PacketRouter router;
  private final IntPredicate isPeerDevice;

  InboundGroups(ProcessLink link, PacketRouter router, IntPredicate isPeerDevice) {
    this.link = link;
    this.router = router;
    this.isPeerDevice = isPeerDevice;
  }

  @Override
  public void handleMessage(Message message) {
    if (message instanceof Message.Promises promises) {
      router.submitPromises(promises.promises());
    } else if (message instanceof Message.Report received) {
      GroupReport report = received.report();
      if (report.members().isEmpty()) {
        groups.remove(report.group());
      } else {
        groups.add(report.group());
      }
      router.submitReport(report, grant -> link.sendMessage(new Message.Granted(grant)));
    }
  }

  @Override
  public void onDropped() {
    groups.forEach(router::dissolveGroup);
    groups.clear();
  }

  /** The hubs go without the peer's devices for the same window as encounters do. */
  @Override
  public void onDisconnectedTick(boolean peerDone) {
    long boundMicros = router.findFirstPromise(isPeerDevice);
    if (boundMicros != EventQueue.NEVER) {
      router.skipDevices(
          isPeerDevice, peerDone ? EventQueue.NEVER : link.findSkippableEndMicros(boundMicros));
    }
  }
}
