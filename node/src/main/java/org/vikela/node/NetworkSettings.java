package org.vikela.node;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.node.kiss.ModemSettings;

/**
 * The network on which a node opens uplinks, and its narrowband modems.
 *
 * @param billed whether its bytes are paid for
 * @param presenceFile exists while the network is up; if null, only a dial finds an outage
 * @param modems by modem index
 */
public record NetworkSettings(
    boolean billed, @Nullable Path presenceFile, List<ModemSettings> modems) {
  public static final NetworkSettings DEFAULT = new NetworkSettings(false, null, List.of());
}
