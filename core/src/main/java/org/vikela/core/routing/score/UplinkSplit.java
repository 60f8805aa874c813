package org.vikela.core.routing.score;

/**
 * Divides a note's tokens across an uplink, where a new copy costs mobile data and a further token
 * costs nothing. A hub collects a few, and hands them to carriers near the destination
 * (journal/routing-over-hubs.md).
 *
 * @param hubCount the tokens that a hub collects
 * @param carrierCount the tokens that a carrier near the destination gets, or keeps
 */
public record UplinkSplit(int hubCount, int carrierCount) {
  private static final int TOKENS_PER_HUB_TOKEN = 4;
  private static final int TOKENS_PER_CARRIER_TOKEN = 24;

  /** Returns the split for a note that uses {@code tokenCount} tokens in all. */
  public static UplinkSplit createForLimit(int tokenCount) {
    return new UplinkSplit(
        Math.max(1, tokenCount / TOKENS_PER_HUB_TOKEN),
        Math.max(1, tokenCount / TOKENS_PER_CARRIER_TOKEN));
  }

  /**
   * Returns the tokens that a device gives its hub: at most half, and one if the hub has none.
   *
   * @param near whether the device is itself near the destination
   */
  public int countTokensToUpload(int deviceCount, int heldCount, boolean near) {
    int keptCount = Math.max(deviceCount / 2, near ? carrierCount : 0);
    int count = Math.min(hubCount - heldCount, deviceCount - keptCount);
    return Math.max(count, heldCount == 0 ? Math.min(1, deviceCount) : 0);
  }

  /**
   * Returns the tokens that a hub with {@code heldCount} gives a carrier near the destination.
   *
   * @param lastTokenKept whether the hub keeps its copy
   */
  public int countTokensToDownload(int heldCount, int deviceCount, boolean lastTokenKept) {
    if (deviceCount > 0) {
      return 0;
    }
    return heldCount == 1 && !lastTokenKept ? 1 : Math.min(carrierCount, heldCount - 1);
  }
}
