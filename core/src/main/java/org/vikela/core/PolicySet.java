package org.vikela.core;

import java.util.function.Function;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.ListeningPolicy;
import org.vikela.core.kernel.Kernel;

/** The factories of a device's policies. Only a simulator passes others than {@link #DEFAULT}. */
public record PolicySet(Function<Kernel, ListeningPolicy> listening) {
  public static final PolicySet DEFAULT = new PolicySet(Discovery::createPolicy);
}
