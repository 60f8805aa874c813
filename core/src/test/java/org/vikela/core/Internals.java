package org.vikela.core;

import org.vikela.core.discovery.Discovery;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.session.Sessions;

/** Gives tests the parts of a device that an app cannot reach. */
public final class Internals {
  private Internals() {}

  public static Kernel getKernel(Services services) {
    return services.status().getFeatures().kernel();
  }

  public static Sessions getSessions(Services services) {
    return services.status().getFeatures().sessions();
  }

  public static Discovery getDiscovery(Services services) {
    return services.status().getFeatures().discovery();
  }
}
