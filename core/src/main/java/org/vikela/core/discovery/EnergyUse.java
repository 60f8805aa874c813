package org.vikela.core.discovery;

/** What radio energy is spent on, from the most to the least valuable. */
public enum EnergyUse {
  URGENT_NOTES,

  /** A routine note's last hop, which ends its cost to the network and so may use the reserve. */
  DELIVERIES,

  ROUTINE_NOTES,

  /** Sending, to a requester in a crowd, a title of which no other custodian is known. */
  SOLE_COPY,
  REQUESTED_FILES,
  CUSTODY,
  PREFETCH
}
