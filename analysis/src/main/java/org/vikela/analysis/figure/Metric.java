package org.vikela.analysis.figure;

/** The keys of a {@link Tally}. Times in histograms are seconds. */
public enum Metric {
  // Counters and histograms by note group; see NoteFigures.
  NOTES,
  SHOWN_24H,
  SHOWN_72H,
  SHOWN_BEFORE_EXPIRY,
  WAIT,
  RECEIPT_WAIT,
  UNSCORED_NOTES,

  // Stored tallies name a metric by its ordinal, and those of release 0.5.0 contain these two.
  RESERVED_1,
  RESERVED_2,

  SAVED_NOTES,
  OUTSIDE_NOTES,
  REFUSED_NOTES,
  ERASED_NOTES,
  COPIES_MADE,
  PEAK_COPIES,
  FAULTS,

  /** By cause, and by cause and village. */
  LATE_NOTES,

  // By contact group; see RadioFigures.
  CONTACTS,
  CAPTURED_CONTACTS,

  SESSION_CONTROL_BYTES,
  BULK_LINK_MICROS,
  BULK_PAYLOAD_MICROS,
  HANDOVERS,
  TIMELY_HANDOVERS,
  ATTENDEE_NOTES,
  ATTENDEE_NOTES_15S,
  ATTENDEE_NOTES_60S,
  GATHERING_REQUESTS,
  GATHERING_REQUESTS_MET,
  TOP_TITLE_REQUESTS,
  TOP_TITLE_REQUESTS_MET,
  REFUSED_PUBLICATIONS,

  // By file id; see AssignmentFigures.
  ASSIGNED_DEVICES,
  ALERTED_DEVICES,
  ASSIGNED_WAIT,
  ASSIGNED_ORACLE_WAIT,

  // By priority; see FacilityFigures.
  FACILITY_SHOWN,
  FACILITY_LOST,
  FACILITY_WINDOW,

  MACHINES_WITH_SKIPPED_STAYS,

  // By note group. Release 0.5.0 stored none of these, so its shares are unknown and not 0.
  SHORT_DEADLINE_NOTES,
  SHOWN_2H,
  SHOWN_6H
}
