package org.vikela.core;

import java.util.List;
import java.util.function.Function;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.crowd.CrowdPolicy;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.ListeningPolicy;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.Router;
import org.vikela.core.routing.Routing;

/**
 * The factories of a device's policies. Only a simulator passes others than {@link #DEFAULT}.
 *
 * @param parameters the settings that the factories read, besides those of {@link PolicyCatalog}
 */
public record PolicySet(
    Router.Factory routing,
    Function<Kernel, ListeningPolicy> listening,
    CachePolicy.Factory caching,
    CrowdPolicy.Factory crowd,
    List<Parameter> parameters) {
  public static final PolicySet DEFAULT =
      new PolicySet(
          Routing.DEFAULT_ROUTER,
          Discovery::createPolicy,
          CachePolicy.Factory.DEFAULT,
          CrowdPolicy::new,
          List.of());
}
