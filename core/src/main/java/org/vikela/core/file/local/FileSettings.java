package org.vikela.core.file.local;

import java.util.Collections;
import java.util.List;
import org.vikela.core.cache.CachePolicies;
import org.vikela.core.kernel.Parameter;

/** The settings of files that apply under every cache policy. */
public final class FileSettings {
  /** The flash that files leave free for notes. */
  static final Parameter FLASH_RESERVE_BYTES =
      new Parameter("caching.flash_reserve_bytes", 128e6, 0, 1e15);

  /**
   * Whether a publisher keeps its copy under {@code lru} and {@code lfu}; off, they lose titles.
   */
  static final Parameter PINNED_PUBLISHER =
      Parameter.createSwitch("caching.pinned_publisher", true);

  /** The share of the cache, less the device's own titles, that custody may fill. */
  static final Parameter CUSTODY_SHARE = new Parameter("caching.custody_share", 0.5, 0, 1);

  /** The airtime of one batch of chunks. A note that arrives in mid-transfer waits this long. */
  public static final Parameter BATCH_SECONDS = new Parameter("caching.batch_s", 4, 0.1, 10);

  private FileSettings() {}

  public static List<Parameter> listParameters() {
    List<Parameter> parameters = CachePolicies.listParameters();
    parameters.addAll(List.of(FLASH_RESERVE_BYTES, PINNED_PUBLISHER, CUSTODY_SHARE, BATCH_SECONDS));
    return Collections.unmodifiableList(parameters);
  }
}
