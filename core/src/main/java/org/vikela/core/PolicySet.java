package org.vikela.core;

/** The factories of a device's policies. Only a simulator passes others than {@link #DEFAULT}. */
public record PolicySet() {
  public static final PolicySet DEFAULT = new PolicySet();
}
