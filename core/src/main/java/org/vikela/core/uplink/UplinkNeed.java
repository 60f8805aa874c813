package org.vikela.core.uplink;

/** Why a device whose modem sleeps should wake it, from the weakest reason. */
public enum UplinkNeed {
  /** Only to ask what waits at the hub. */
  POLL,

  /** It has routine notes or rumors that no hub has been offered. They wait for a batch. */
  ROUTINE,

  /** It carries such an urgent note. */
  URGENT,

  /** Its user has just sent an urgent note, which is worth a dial even after failures. */
  OWN_URGENT
}
