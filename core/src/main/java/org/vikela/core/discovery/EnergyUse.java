package org.vikela.core.discovery;

/** What radio energy is spent on, from the most to the least valuable. */
public enum EnergyUse {
  URGENT_NOTES,
  ROUTINE_NOTES,
  REQUESTED_FILES,
  CUSTODY,
  PREFETCH
}
