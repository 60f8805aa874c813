package org.vikela.cli.blackbox.validator;

import java.util.List;
import java.util.Map;
import org.vikela.cli.blackbox.log.Event;

/**
 * Validates the record of a run that has ended. The scenario must let every item arrive or expire
 * after the load, since an item with no outcome is a violation.
 */
public final class RecordValidator {
  private final ClientRecord record;
  private final NoteIndex notes;
  private final Timelines<Event.CatalogEntry> catalogs;

  /** {@code events} is the concatenation of all machines' records, in any order of machines. */
  public RecordValidator(List<Event> events) {
    record = new ClientRecord(events);
    notes = new NoteIndex(record);
    catalogs = new Timelines<>(record, Event.CatalogRead.class);
  }

  public List<Violation> findViolations() {
    FileRules files = new FileRules(record, catalogs);
    files.checkRules();
    new InboxRules(record, notes).checkRules();
    new OrderRules(record, notes).checkRules();
    new AgeRules(record, notes).checkRules();
    new OutboxRules(record, notes).checkRules();
    new SnapshotRules(record, notes, files).checkRules();
    new AvailabilityRules(record, notes).checkRules();
    new DeadlineRules(record, notes, catalogs).checkRules();
    return record.listViolations();
  }

  public Map<String, Long> computeStatistics() {
    return new Statistics(record, notes, catalogs).getValues();
  }
}
