package org.vikela.replay.cluster.timeline;

import java.util.Locale;

/**
 * The numeric columns of a timeline; docs/replay.md defines them. Those from {@link #CPU_DEVICE_S}
 * to {@link #IDLE_OTHER_S} are core seconds, which add up to the cores times the elapsed time.
 */
public enum Metric {
  EPOCH_S,
  ELAPSED_S,
  MACHINE,
  MIN_VIRTUAL_S,
  MEDIAN_VIRTUAL_S,
  AWAITED_MACHINE,
  CPU_DEVICE_S,
  CPU_STORE_S,
  CPU_TRANSPORT_S,
  CPU_ENGINE_S,
  CPU_COLLECTOR_S,
  CPU_COMPILER_S,
  CPU_OTHER_S,
  STEAL_S,
  IDLE_DISK_S,
  IDLE_GATHERING_S,
  IDLE_CONTACTS_S,
  IDLE_MACHINE_S,
  IDLE_OTHER_S,
  SYNC_COUNT,
  LOCAL_SENT_BYTES,
  REMOTE_SENT_BYTES,
  HEAP_BYTES,
  RESIDENT_BYTES,
  DISK_USED_BYTES,
  DISK_FREE_BYTES,
  CORE_COUNT,
  CORE_SPEED;

  public String getColumnName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
