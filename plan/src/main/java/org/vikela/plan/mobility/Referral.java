package org.vikela.plan.mobility;

/**
 * A note from the worker {@code sender} of {@code village} to the facility at {@code destination}.
 *
 * @param slot the first slot in which it can move; it is written just before
 * @param visitSlot the slot in which its sender can be at the village's centre
 * @param visitThreshold she goes there if a network's visit share is above this; from 0 to 1
 */
public record Referral(
    int slot, int sender, int village, int destination, int visitSlot, double visitThreshold) {
  public boolean hasVisit(double visitShare) {
    return visitThreshold < visitShare;
  }
}
