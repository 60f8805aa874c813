package org.vikela.core.crowd.presence;

import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.session.Neighbor;

/** Dials devices until a session opens or a deadline passes, since a peer may have no free link. */
public final class DialQueue {
  private static final int MAX_ENTRIES = 256;

  private record Entry(int address, long deadlineMicros) {}

  private final CrowdContext context;
  private final Timers.Timer timer;
  private final Map<Integer, Entry> entries = new LinkedHashMap<>();

  public DialQueue(CrowdContext context) {
    this.context = context;
    timer = context.kernel().getTimers().createTimer(this::dialEntries);
  }

  public void addPeer(Neighbor peer, long timeoutMicros) {
    if (entries.size() < MAX_ENTRIES) {
      entries.put(
          peer.member().index(),
          new Entry(peer.beacon().address(), context.getNowMicros() + timeoutMicros));
      timer.scheduleAfter(0);
    }
  }

  public void removePeer(int peerIndex) {
    entries.remove(peerIndex);
    if (entries.isEmpty()) {
      timer.cancel();
    }
  }

  public void close() {
    timer.cancel();
  }

  private void dialEntries() {
    entries.values().removeIf(entry -> entry.deadlineMicros() < context.getNowMicros());
    if (!entries.isEmpty() && context.budget().canDeliverUrgentNotes()) {
      entries.values().forEach(entry -> context.sessions().connect(entry.address()));
      timer.scheduleAfter(context.getRadio().link().setupMicros() + Micros.SECOND);
    }
  }
}
