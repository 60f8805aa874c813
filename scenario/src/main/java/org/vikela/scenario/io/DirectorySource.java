package org.vikela.scenario.io;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/** Streams the CSV files of a scenario directory. */
final class DirectorySource implements ScenarioSource {
  private final Path directory;
  private final ScenarioHeader header;
  private final RowParser parser;

  DirectorySource(Path directory, ScenarioHeader header) {
    this.directory = directory;
    this.header = header;
    parser = new RowParser(header.devices());
  }

  static List<DeviceSpec> readDevices(Path directory) {
    PlaceNames villages = new PlaceNames();
    PlaceNames facilityNames = new PlaceNames();
    PlaceNames districts = new PlaceNames();
    Map<String, Integer> memberCounts = new HashMap<>();
    Map<String, DeviceSpec> devices = new LinkedHashMap<>();
    forEachRow(
        directory,
        Table.DEVICES,
        row -> {
          DeviceSpec device = RowParser.parseDevice(row, villages, facilityNames, districts);
          if (devices.put(device.id(), device) != null) {
            throw row.createFieldError("device_id", "is a duplicate");
          } else if (memberCounts.containsKey(device.id())) {
            throw row.createFieldError("device_id", "is also a facility");
          } else if (devices.containsKey(device.facility())) {
            throw row.createFieldError("facility", "is also a device_id");
          } else if (!device.facility().isEmpty()
              && memberCounts.merge(device.facility(), 1, Integer::sum)
                  > RowParser.MAX_FACILITY_MEMBERS) {
            throw row.createFieldError(
                "facility", "has more than " + RowParser.MAX_FACILITY_MEMBERS + " members");
          }
        });
    if (devices.isEmpty()) {
      throw new ScenarioException(
          directory.resolve(Table.DEVICES.getFileName()).toString(), "no devices");
    }
    // A device's index is its position in the roster, which grows in order of enrolment.
    return devices.values().stream()
        .sorted(Comparator.comparingLong(DeviceSpec::enrolledMicros))
        .toList();
  }

  @Override
  public ScenarioHeader getHeader() {
    return header;
  }

  @Override
  public void forEachContact(Consumer<Contact> consumer) {
    forEachRow(directory, Table.CONTACTS, row -> consumer.accept(parser.parseContact(row)));
  }

  @Override
  public void forEachAttendance(Consumer<Attendance> consumer) {
    PlaceNames places = new PlaceNames();
    forEachRow(
        directory, Table.GATHERINGS, row -> consumer.accept(parser.parseAttendance(row, places)));
  }

  @Override
  public void forEachCoverage(Consumer<Coverage> consumer) {
    boolean hasHub = header.devices().stream().anyMatch(DeviceSpec::hub);
    forEachRow(
        directory,
        Table.COVERAGE,
        row -> {
          if (!hasHub) {
            throw row.createFieldError(
                "device_id",
                "has coverage, but no device of devices.csv has yes in the column hub");
          }
          consumer.accept(parser.parseCoverage(row));
        });
  }

  @Override
  public void forEachLink(Consumer<NarrowbandLink> consumer) {
    PlaceNames channels = new PlaceNames();
    Map<String, Long> channelRates = new HashMap<>();
    forEachRow(
        directory,
        Table.LINKS,
        row -> {
          NarrowbandLink link = parser.parseLink(row, channels);
          long expectedRate =
              channelRates.computeIfAbsent(link.channel(), channel -> link.bitsPerSecond());
          if (link.bitsPerSecond() != expectedRate) {
            throw row.createFieldError(
                "bits_per_s",
                "differs from " + expectedRate + " in an earlier row with this channel");
          }
          consumer.accept(link);
        });
  }

  @Override
  public void forEachNote(Consumer<Note> consumer) {
    forEachRow(directory, Table.NOTES, row -> consumer.accept(parser.parseNote(row)));
  }

  @Override
  public void forEachPublication(Consumer<Publication> consumer) {
    Map<String, Long> fileSizes = new HashMap<>();
    Set<String> assignedIds = new HashSet<>();
    forEachRow(
        directory,
        Table.FILES,
        row -> {
          Publication publication = parser.parsePublication(row);
          long expectedBytes =
              fileSizes.computeIfAbsent(publication.fileId(), fileId -> publication.sizeBytes());
          if (publication.sizeBytes() != expectedBytes) {
            throw row.createFieldError(
                "size_bytes",
                "differs from " + expectedBytes + " in an earlier row with this file_id");
          }
          if (!publication.assignedVillages().isEmpty() && !assignedIds.add(publication.fileId())) {
            throw row.createFieldError("file_id", "is already assigned in an earlier row");
          }
          consumer.accept(publication);
        });
  }

  @Override
  public void forEachRequest(Consumer<FileRequest> consumer) {
    Map<String, Boolean> alertFlags = new HashMap<>();
    forEachPublication(publication -> alertFlags.put(publication.fileId(), publication.alert()));
    forEachRow(
        directory,
        Table.REQUESTS,
        row -> {
          FileRequest request = parser.parseRequest(row);
          Boolean alert = alertFlags.get(request.fileId());
          if (alert == null) {
            throw row.createFieldError("file_id", "is an unknown file: it is not in files.csv");
          } else if (alert) {
            throw row.createFieldError("file_id", "is an alert, which cannot be requested");
          }
          consumer.accept(request);
        });
  }

  @Override
  public void forEachFault(Consumer<Fault> consumer) {
    forEachRow(directory, Table.FAULTS, row -> consumer.accept(parser.parseFault(row)));
  }

  @Override
  public void forEachTrip(Consumer<PlannedTrip> consumer) {
    forEachRow(directory, Table.TRIPS, row -> consumer.accept(parser.parseTrip(row)));
  }

  private static void forEachRow(Path directory, Table table, Consumer<CsvRow> consumer) {
    Optional<Path> file = table.findFile(directory);
    if (file.isEmpty()) {
      table.rejectMisnamedFile(directory);
    }
    if (file.isPresent() || table.isRequired()) {
      table.getSchema().forEachRow(file.orElse(directory.resolve(table.getFileName())), consumer);
    }
  }
}
