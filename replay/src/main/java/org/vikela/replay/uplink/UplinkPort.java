package org.vikela.replay.uplink;

import java.util.List;
import java.util.function.Consumer;

/** The run's {@link PacketRouter}, wherever it is. Thread-safe; no method blocks. */
public interface UplinkPort {
  /** Replaces a group's state. Any thread may call {@code recipient}, until the next report. */
  void submitReport(GroupReport report, Consumer<Grant> recipient);

  /** Applies each promise that is later than what is known of its device. */
  void submitPromises(List<Promise> promises);
}
