package org.vikela.core.crowd;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.notes.PartnerSelector;
import org.vikela.core.crowd.planner.RoundPlanner;
import org.vikela.core.crowd.presence.CrowdBudget;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.transfer.DownloadPolicy;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.Messages;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Channel;
import org.vikela.core.session.PartnerPolicy;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.MalformedDataException;

/** Notices a crowd and replaces pairwise sessions with a shared schedule. */
public final class Crowd {
  private static final String PAIRWISE = "pairwise";
  private static final String CAPPED = "capped";
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN, PAIRWISE, CAPPED);
  public static final List<Parameter> PARAMETERS = listParameters();

  /** The features whose traffic a crowd carries. */
  public record Features(
      Discovery discovery, Routing routing, Messages messages, FileLibrary files) {}

  private final CrowdMode mode;

  public Crowd(Kernel kernel, Membership membership, Sessions sessions, Features features) {
    CrowdBudget budget = new CrowdBudget(kernel, features.discovery());
    CrowdContext context = new CrowdContext(kernel, membership, sessions, budget);
    mode = new CrowdMode(context, features);
    PartnerPolicy policy =
        switch (kernel.getPolicies().crowd()) {
          case PAIRWISE -> installPairwise(features);
          case CAPPED -> new CappedPartners(context);
          default -> installMode(mode, sessions, features);
        };
    sessions.setPartnerPolicy(
        (neighbor, reopening) ->
            budget.canDeliverUrgentNotes() && policy.shouldConnect(neighbor, reopening));
  }

  /** Returns the crowd that this device is in, or null. */
  public @Nullable CrowdHeader findHeader() {
    return mode.findHeader();
  }

  /**
   * Returns false if {@code burst} is malformed; the frames before the error may have been used.
   */
  public boolean onBroadcastReceived(RadioEvent.BroadcastReceived burst) {
    try {
      mode.withTraffic(traffic -> traffic.getReceiver().onBurst(burst.frames()));
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  public void onBroadcastCompleted() {
    mode.withTraffic(traffic -> traffic.getRunner().onBroadcastCompleted());
  }

  private static PartnerPolicy installPairwise(Features features) {
    features.files().setUnicastGate((session, interest) -> true);
    return (neighbor, reopening) -> true;
  }

  private static PartnerPolicy installMode(CrowdMode mode, Sessions sessions, Features features) {
    sessions.register(Channel.CROWD, mode);
    sessions.getNeighborhood().addListener(mode::onNeighborHeard);
    features.files().setUnicastGate(mode);
    features
        .messages()
        .setCopyListener(copy -> mode.withTraffic(traffic -> traffic.onCopyAvailable(copy)));
    return mode;
  }

  private static List<Parameter> listParameters() {
    List<Parameter> parameters = new ArrayList<>(PartnerSelector.PARAMETERS);
    parameters.addAll(RoundPlanner.PARAMETERS);
    parameters.add(DownloadPolicy.COPIES_PER_VILLAGE);
    return Collections.unmodifiableList(parameters);
  }
}
