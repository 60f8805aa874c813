package org.vikela.core.crowd;

import java.util.List;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.Messages;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Sessions;

/** Notices a crowd and replaces pairwise sessions with a shared schedule. */
public final class Crowd {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN);
  public static final List<Parameter> PARAMETERS = List.of();

  /** The features whose traffic a crowd carries. */
  public record Features(
      Discovery discovery, Routing routing, Messages messages, FileLibrary files) {}

  private long nextConnectMicros;

  public Crowd(Kernel kernel, Membership membership, Sessions sessions, Features features) {
    sessions.setPartnerPolicy(
        (neighbor, reopening) -> {
          long nowMicros = kernel.getClock().getMonotonicMicros();
          if (nowMicros < nextConnectMicros) {
            return false;
          }
          if (sessions.getNeighborhood().listHeardWithin(2 * Micros.MINUTE).size() > 12) {
            nextConnectMicros =
                nowMicros + 4 * Micros.MINUTE + kernel.getRandom().nextLong(8 * Micros.MINUTE);
          }
          return true;
        });
  }

  public void onBroadcastReceived(RadioEvent.BroadcastReceived burst) {}

  public void onBroadcastCompleted() {}
}
