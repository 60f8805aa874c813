package org.vikela.scenario.io;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Installation;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Micros;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;

/** Converts and validates the rows of each table. */
final class RowParser {
  static final String VILLAGE_SEPARATOR = "|";
  static final String YES = "yes";

  private static final long MAX_METERS = 100_000_000;
  private static final long MAX_BYTES = 1L << 50;
  private static final long MAX_BITS_PER_S = 1_000_000;

  // The limits of a device, checked here so that the error names the line.
  static final int MAX_FACILITY_MEMBERS = 64;
  private static final long MAX_DRIFT_PPM = 400;
  private static final int MAX_NAME_LENGTH = 128;
  private static final long MAX_NOTE_TTL_DAYS = 365;
  private static final long MAX_FILE_BYTES = 16_000_000_000L;
  private static final long MAX_FILE_TTL_DAYS = 36_500;
  private static final long MAX_ALERT_LENGTH = 500;

  private static final List<String> PRIORITIES = List.of("urgent", "routine");
  private static final List<FaultKind> FAULT_KINDS = List.of(FaultKind.values());

  /** The faults that have an effect with no duration. */
  private static final List<FaultKind> INSTANT_KINDS =
      List.of(FaultKind.CRASH, FaultKind.CLOCK_STEP, FaultKind.DISK_WIPE, FaultKind.DISK_ROLLBACK);

  private final Map<String, Integer> deviceIndexes = new HashMap<>();
  private final Map<String, Integer> facilityIndexes = new HashMap<>();
  private final Set<String> villages = new HashSet<>();
  private final PlaceNames villageNames = new PlaceNames();

  RowParser(List<DeviceSpec> devices) {
    devices.forEach(device -> deviceIndexes.put(device.id(), deviceIndexes.size()));
    new Destinations(devices)
        .getFacilities()
        .forEach(facility -> facilityIndexes.put(facility.id(), facility.index()));
    devices.forEach(device -> villages.add(villageNames.resolveName(device.village())));
  }

  static DeviceSpec parseDevice(
      CsvRow row, PlaceNames villages, PlaceNames facilities, PlaceNames districts) {
    return new DeviceSpec(
        row.getName("device_id", MAX_NAME_LENGTH),
        villages.resolveName(row.getName("village", MAX_NAME_LENGTH)),
        row.getOptionalText("role"),
        row.hasValue("clock_drift_ppm")
            ? row.getNumber("clock_drift_ppm", -MAX_DRIFT_PPM, MAX_DRIFT_PPM)
            : 0,
        row.hasValue("clock_offset_s") ? row.getSignedMicros("clock_offset_s") : 0,
        row.hasValue("cache_bytes")
            ? OptionalLong.of(row.getInteger("cache_bytes", 0, MAX_BYTES))
            : OptionalLong.empty(),
        parseLifecycle(row),
        row.hasValue("facility")
            ? facilities.resolveName(row.getName("facility", MAX_NAME_LENGTH))
            : "",
        parseInstallation(row),
        row.hasValue("district")
            ? districts.resolveName(row.getName("district", MAX_NAME_LENGTH))
            : "");
  }

  private static Installation parseInstallation(CsvRow row) {
    boolean mains = isAffirmed(row, "mains");
    if (!isAffirmed(row, "hub")) {
      return mains ? Installation.MAINS : Installation.BATTERY;
    } else if (row.hasValue("mains") && !mains) {
      throw row.createFieldError("mains", "contradicts hub: a hub has no energy budget");
    }
    return Installation.HUB;
  }

  private static boolean isAffirmed(CsvRow row, String column) {
    return row.hasValue(column) && row.getChoice(column, List.of(YES, "no")).equals(YES);
  }

  private static Lifecycle parseLifecycle(CsvRow row) {
    long enrolledMicros = row.hasValue("enrolled_s") ? row.getMicros("enrolled_s") : 0;
    long replacedMicros = getWithdrawalMicros(row, "replaced_s", enrolledMicros);
    long revokedMicros = getWithdrawalMicros(row, "revoked_s", enrolledMicros);
    if (replacedMicros != Lifecycle.NEVER && revokedMicros <= replacedMicros) {
      throw row.createFieldError(
          "revoked_s", "is not after replaced_s " + Micros.formatSeconds(replacedMicros));
    }
    return new Lifecycle(enrolledMicros, replacedMicros, revokedMicros);
  }

  private static long getWithdrawalMicros(CsvRow row, String column, long enrolledMicros) {
    if (!row.hasValue(column)) {
      return Lifecycle.NEVER;
    } else if (row.hasValue("facility")) {
      throw row.createFieldError(
          column, "is not supported for a member of a facility; use a fault in faults.csv");
    } else if (row.getMicros(column) <= enrolledMicros) {
      throw row.createFieldError(
          column, "is not after enrolled_s " + Micros.formatSeconds(enrolledMicros));
    }
    return row.getMicros(column);
  }

  Contact parseContact(CsvRow row) {
    long startMicros = row.getMicros("start_s");
    int deviceA = getDevice(row, "device_a");
    int deviceB = getSecondDevice(row, deviceA);
    long bytesPerSecond =
        row.hasValue("bytes_per_s")
            ? Math.round(row.getNumber("bytes_per_s", 1, MAX_BYTES))
            : Contact.DEFAULT_RATE;
    return new Contact(
        startMicros, getEndMicros(row, startMicros), deviceA, deviceB, bytesPerSecond);
  }

  Attendance parseAttendance(CsvRow row, PlaceNames places) {
    long startMicros = row.getMicros("start_s");
    return new Attendance(
        startMicros,
        getEndMicros(row, startMicros),
        getDevice(row, "device_id"),
        places.resolveName(row.getText("place")),
        row.hasValue("x_m") || row.hasValue("y_m") ? parsePosition(row) : null);
  }

  private static Attendance.Position parsePosition(CsvRow row) {
    return new Attendance.Position(
        row.getNumber("x_m", -MAX_METERS, MAX_METERS),
        row.getNumber("y_m", -MAX_METERS, MAX_METERS));
  }

  Coverage parseCoverage(CsvRow row) {
    long startMicros = row.getMicros("start_s");
    return new Coverage(
        startMicros,
        getEndMicros(row, startMicros),
        getDevice(row, "device_id"),
        Math.round(row.getNumber("bytes_per_s", 1, MAX_BYTES)));
  }

  NarrowbandLink parseLink(CsvRow row, PlaceNames channels) {
    long startMicros = row.getMicros("start_s");
    int deviceA = getDevice(row, "device_a");
    return new NarrowbandLink(
        startMicros,
        getEndMicros(row, startMicros),
        deviceA,
        getSecondDevice(row, deviceA),
        channels.resolveName(row.getName("channel", MAX_NAME_LENGTH)),
        Math.round(row.getNumber("bits_per_s", 1, MAX_BITS_PER_S)),
        row.getNumber("loss_rate", 0, 1));
  }

  Note parseNote(CsvRow row) {
    int sender = getDevice(row, "sender");
    Integer facility = facilityIndexes.get(row.getText("destination"));
    int destination = facility != null ? facility : getDevice(row, "destination");
    if (sender == destination) {
      throw row.createFieldError("destination", "equals sender");
    }
    return new Note(
        row.getRowIndex(),
        row.getMicros("time_s"),
        sender,
        destination,
        (int) row.getInteger("size_bytes", 0, Note.MAX_SIZE_BYTES),
        row.getChoice("priority", PRIORITIES).equals("urgent"),
        getTtlMicros(row, MAX_NOTE_TTL_DAYS));
  }

  Publication parsePublication(CsvRow row) {
    boolean alert = row.hasValue("alert") && row.getChoice("alert", List.of(true, false));
    return new Publication(
        row.getRowIndex(),
        row.getMicros("time_s"),
        row.getText("file_id"),
        getDevice(row, "publisher"),
        row.getInteger("size_bytes", 1, alert ? MAX_ALERT_LENGTH : MAX_FILE_BYTES),
        row.hasValue("ttl_s")
            ? OptionalLong.of(getTtlMicros(row, MAX_FILE_TTL_DAYS))
            : OptionalLong.empty(),
        alert || row.hasValue("assigned_to") ? parseAudience(row) : List.of(),
        alert);
  }

  private List<String> parseAudience(CsvRow row) {
    String text = row.getText("assigned_to");
    return text.equalsIgnoreCase(Publication.EVERYONE)
        ? List.of(Publication.EVERYONE)
        : Pattern.compile(VILLAGE_SEPARATOR, Pattern.LITERAL)
            .splitAsStream(text)
            .map(name -> resolveVillage(row, "assigned_to", name))
            .toList();
  }

  FileRequest parseRequest(CsvRow row) {
    return new FileRequest(
        row.getRowIndex(),
        row.getMicros("time_s"),
        getDevice(row, "device_id"),
        row.getText("file_id"),
        getTtlMicros(row, MAX_FILE_TTL_DAYS));
  }

  Fault parseFault(CsvRow row) {
    FaultKind kind = row.getChoice("kind", FAULT_KINDS);
    long valueMicros =
        switch (kind) {
          case CLOCK_STEP -> row.getSignedMicros("value");
          case DISK_ROLLBACK -> row.getMicros("value");
          default -> 0;
        };
    long durationMicros =
        INSTANT_KINDS.contains(kind) && !row.hasValue("duration_s")
            ? 0
            : row.getMicros("duration_s");
    return new Fault(
        row.getRowIndex(),
        row.getMicros("time_s"),
        getDevice(row, "device_id"),
        kind,
        durationMicros,
        valueMicros);
  }

  PlannedTrip parseTrip(CsvRow row) {
    long timeMicros = row.getMicros("time_s");
    long departureMicros = row.getMicros("departure_s");
    if (departureMicros < timeMicros) {
      throw row.createFieldError(
          "departure_s", "is before time_s " + Micros.formatSeconds(timeMicros));
    }
    String village = resolveVillage(row, "village", row.getText("village"));
    return new PlannedTrip(
        row.getRowIndex(), timeMicros, getDevice(row, "device_id"), village, departureMicros);
  }

  private String resolveVillage(CsvRow row, String column, String name) {
    String village = villageNames.resolveName(name);
    if (!villages.contains(village)) {
      String verb = name.equals(row.getText(column)) ? "is" : "has '" + name + "',";
      throw row.createFieldError(column, verb + " an unknown village: it is not in devices.csv");
    }
    return village;
  }

  private int getDevice(CsvRow row, String column) {
    Integer index = deviceIndexes.get(row.getText(column));
    if (index == null) {
      throw row.createFieldError(column, "is an unknown device: it is not in devices.csv");
    }
    return index;
  }

  private int getSecondDevice(CsvRow row, int deviceA) {
    int deviceB = getDevice(row, "device_b");
    if (deviceA == deviceB) {
      throw row.createFieldError("device_b", "equals device_a");
    }
    return deviceB;
  }

  private static long getEndMicros(CsvRow row, long startMicros) {
    long endMicros = row.getMicros("end_s");
    if (endMicros < startMicros) {
      throw row.createFieldError("end_s", "is before start_s " + Micros.formatSeconds(startMicros));
    }
    return endMicros;
  }

  private static long getTtlMicros(CsvRow row, long maxDays) {
    long ttlMicros = row.getMicros("ttl_s");
    if (ttlMicros == 0) {
      throw row.createFieldError("ttl_s", "is not positive");
    }
    if (ttlMicros > maxDays * Micros.PER_DAY) {
      throw row.createFieldError("ttl_s", "exceeds " + maxDays + " days");
    }
    return ttlMicros;
  }
}
