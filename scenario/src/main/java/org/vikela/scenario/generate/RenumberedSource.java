package org.vikela.scenario.generate;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.Publication;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** Gives each row of a generated scenario to the device that has its position at the row's time. */
final class RenumberedSource implements ScenarioSource {
  private final ScenarioSource source;
  private final Renumbering renumbering;
  private final ScenarioHeader header;

  RenumberedSource(
      ScenarioSource source,
      Renumbering renumbering,
      Function<List<DeviceSpec>, ScenarioHeader> headerFactory) {
    this.source = source;
    this.renumbering = renumbering;
    header = headerFactory.apply(renumbering.getDevices());
  }

  @Override
  public ScenarioHeader getHeader() {
    return header;
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    source.forEachContact(
        row ->
            consumer.accept(
                new Contact(
                    row.startMicros(),
                    row.endMicros(),
                    renumbering.findIndex(row.deviceA(), row.startMicros()),
                    renumbering.findIndex(row.deviceB(), row.startMicros()),
                    row.bytesPerSecond())));
  }

  @Override
  public void forEachAttendance(Consumer<Attendance> consumer) {
    source.forEachAttendance(
        row -> {
          int device = renumbering.findIndex(row.device(), row.startMicros());
          consumer.accept(
              new Attendance(
                  row.startMicros(), row.endMicros(), device, row.place(), row.position()));
        });
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    source.forEachCoverage(
        row -> {
          int device = renumbering.findIndex(row.device(), row.startMicros());
          consumer.accept(
              new Coverage(row.startMicros(), row.endMicros(), device, row.bytesPerSecond()));
        });
  }

  @Override
  public void forEachLink(Consumer<NarrowbandLink> consumer) {
    source.forEachLink(
        row ->
            consumer.accept(
                row.withDevices(
                    renumbering.findIndex(row.deviceA(), row.startMicros()),
                    renumbering.findIndex(row.deviceB(), row.startMicros()))));
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    int[] rowCount = {0};
    List<DeviceSpec> devices = header.devices();
    source.forEachNote(
        row -> {
          int sender = renumbering.findIndex(row.sender(), row.timeMicros());
          int destination = renumbering.findIndex(row.destination(), row.timeMicros());
          if (destination >= devices.size()
              || Disruptions.isIntroduced(devices.get(destination), row.timeMicros())) {
            consumer.accept(
                new Note(
                    rowCount[0]++,
                    row.timeMicros(),
                    sender,
                    destination,
                    row.sizeBytes(),
                    row.urgent(),
                    row.ttlMicros()));
          }
        });
  }

  @Override
  public void forEachPublication(Consumer<Publication> consumer) {
    source.forEachPublication(
        row ->
            consumer.accept(
                new Publication(
                    row.rowIndex(),
                    row.timeMicros(),
                    row.fileId(),
                    renumbering.findIndex(row.publisher(), row.timeMicros()),
                    row.sizeBytes(),
                    row.ttlMicros(),
                    row.assignedVillages(),
                    row.alert())));
  }

  @Override
  public void forEachRequest(Consumer<FileRequest> consumer) {
    source.forEachRequest(
        row -> {
          int device = renumbering.findIndex(row.device(), row.timeMicros());
          consumer.accept(
              new FileRequest(
                  row.rowIndex(), row.timeMicros(), device, row.fileId(), row.ttlMicros()));
        });
  }

  @Override
  public void forEachFault(Consumer<Fault> consumer) {
    source.forEachFault(
        row ->
            consumer.accept(
                new Fault(
                    row.rowIndex(),
                    row.timeMicros(),
                    renumbering.findIndex(row.device(), row.timeMicros()),
                    row.kind(),
                    row.durationMicros(),
                    row.valueMicros())));
  }
}
