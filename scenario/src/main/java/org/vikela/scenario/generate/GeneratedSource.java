package org.vikela.scenario.generate;

import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.Publication;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** A scenario whose large tables are generated again on every pass. */
record GeneratedSource(
    ScenarioHeader header,
    Consumer<Consumer<Contact>> contacts,
    List<Attendance> attendances,
    Consumer<Consumer<Coverage>> coverage,
    Consumer<Consumer<NarrowbandLink>> links,
    Consumer<Consumer<Note>> notes,
    FileTraffic files,
    Consumer<Consumer<Fault>> faults)
    implements ScenarioSource {
  @Override
  public ScenarioHeader getHeader() {
    return header;
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    contacts.accept(consumer);
  }

  @Override
  public void forEachAttendance(Consumer<Attendance> consumer) {
    attendances.forEach(consumer);
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    coverage.accept(consumer);
  }

  @Override
  public void forEachLink(Consumer<NarrowbandLink> consumer) {
    links.accept(consumer);
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    notes.accept(consumer);
  }

  @Override
  public void forEachPublication(Consumer<Publication> consumer) {
    files.publications.forEach(consumer);
  }

  @Override
  public void forEachRequest(Consumer<FileRequest> consumer) {
    files.requests.forEach(consumer);
  }

  @Override
  public void forEachFault(Consumer<Fault> consumer) {
    faults.accept(consumer);
  }
}
