package org.vikela.replay.cluster.replayer;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hub;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.uplink.Grant;
import org.vikela.replay.uplink.GroupReport;
import org.vikela.replay.uplink.PacketRouter;
import org.vikela.replay.uplink.Promise;
import org.vikela.replay.uplink.UplinkPort;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Scenario;

/**
 * A replayer's way to the run's {@link PacketRouter}, which is at the home of the first hub, or
 * else of a gateway. In a run with neither, nothing waits for a router, and each replayer uses its
 * own.
 */
final class RouterAccess implements UplinkPort {
  private final int replayer;
  private final int routerReplayer;
  private final boolean shared;
  private final int deviceCount;
  private final Placement placement;
  private final Peers peers;
  private final PacketRouter localRouter;
  private volatile @Nullable OutboundGroups outbound;

  RouterAccess(
      int replayer, Placement placement, Peers peers, RunSettings settings, Scenario slice) {
    this.replayer = replayer;
    this.placement = placement;
    this.peers = peers;
    deviceCount = slice.devices().size();
    Optional<Integer> routerDevice =
        Stream.concat(
                settings.installations().listHubs().stream().map(Hub::deviceIndex),
                slice.links().stream().map(NarrowbandLink::deviceA))
            .findFirst();
    shared = routerDevice.isPresent();
    routerReplayer = routerDevice.map(placement::getReplayer).orElse(replayer);
    localRouter = new PacketRouter(slice, settings);
  }

  /** Returns the replayers whose router this one uses, or that use this one's. */
  Set<Integer> findNeighbors() {
    if (routerReplayer != replayer) {
      return Set.of(routerReplayer);
    }
    return IntStream.range(0, shared ? deviceCount : 0)
        .mapToObj(placement::getReplayer)
        .filter(home -> home != replayer)
        .collect(Collectors.toSet());
  }

  /** Returns the channel to the replayer {@code neighbor}. Call it once for each. */
  GroupChannel createChannel(int neighbor, ProcessLink link, Scheduler scheduler) {
    if (neighbor == routerReplayer) {
      OutboundGroups groups = new OutboundGroups(link, scheduler::listPromises);
      outbound = groups;
      return groups;
    }
    return shared && routerReplayer == replayer
        ? new InboundGroups(link, localRouter, device -> placement.getReplayer(device) == neighbor)
        : GroupChannel.NONE;
  }

  @Override
  public void submitReport(GroupReport report, Consumer<Grant> recipient) {
    OutboundGroups groups = outbound;
    if (groups == null) {
      localRouter.submitReport(report, recipient);
    } else {
      peers.runWhenStarted(() -> groups.submitReport(report, recipient));
    }
  }

  @Override
  public void submitPromises(List<Promise> promises) {
    OutboundGroups groups = outbound;
    if (groups == null) {
      localRouter.submitPromises(promises);
    } else {
      peers.runWhenStarted(() -> groups.submitPromises(promises));
    }
  }
}
