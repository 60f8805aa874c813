package org.vikela.core;

import java.util.List;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.Router;
import org.vikela.core.routing.Routing;

/**
 * The factories of a device's policies. Only a simulator passes others than {@link #DEFAULT}.
 *
 * @param parameters the settings that the factories read, besides those of {@link PolicyCatalog}
 */
public record PolicySet(Router.Factory routing, List<Parameter> parameters) {
  public static final PolicySet DEFAULT = new PolicySet(Routing.DEFAULT_ROUTER, List.of());
}
