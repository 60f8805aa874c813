package org.vikela.cli.device;

import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.node.program.Facilities;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.Register;
import org.vikela.plan.input.Workbooks;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.CsvRow;
import org.vikela.scenario.io.CsvSchema;

/**
 * Builds a {@link Register} from arguments and a spreadsheet, and reports all bad rows together.
 */
final class RegisterReader {
  static final String COLUMNS_HELP =
      "the columns device_id, name, village, district, facility and publisher (yes or no).";

  private static final CsvSchema SCHEMA =
      new CsvSchema("device_id", "name,village,district,facility,publisher");
  private static final String SIMILAR_ID =
      "may be the device known as '%1$s' with another number format; if so, write '%1$s' as text in that cell;"
          + " if not, first give the new id to 'vikela program invite' as an argument";
  private static final String DEFAULT_VILLAGE = "default";
  private static final Set<String> YES_WORDS =
      Set.of("yes", "y", "true", "1", "x", "oui", "vrai", "ndiyo");
  private static final Set<String> NO_WORDS =
      Set.of("no", "n", "false", "0", "", "non", "faux", "hapana");

  /** With {@link #NO_WORDS}, what a spreadsheet's author writes for no facility. */
  private static final Set<String> PLACEHOLDERS =
      Set.of("na", "n.a", "n.a.", "nil", "none", "null", "aucun", "neant", "hakuna");

  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}\\p{Cc}]+");
  private static final Pattern LIST_SEPARATOR = Pattern.compile(" ?[,;] ?");

  /** Which ids the rows may have. */
  enum Mode {
    /** Unused ids. */
    ENROLL,
    /** Enrolled devices, whose right to publish must be given again. */
    REPLACE,
    /** Either of those. */
    INVITE,
    /** Those, and facilities. An omitted value stays as it is. */
    SYNC
  }

  private final ProgramAuthority authority;
  private final Mode mode;
  private final Set<String> facilityMemberIds = new TreeSet<>();
  private final Map<String, Enrolment> invitedById = new HashMap<>();
  private final List<Enrolment> enrolments = new ArrayList<>();
  private final Map<String, List<String>> memberIdsByFacility = new LinkedHashMap<>();
  private final Set<String> deviceIds = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** The first spelling of each facility that the roster lacks. */
  private final Map<String, String> newFacilityIds = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, CsvRow> rowsById = new HashMap<>();
  private final List<String> errors = new ArrayList<>();
  private @Nullable List<String> villages;
  private boolean listsAllMemberships;
  private final Map<String, List<String>> statedColumnsById = new HashMap<>();

  /**
   * The values of the command line, for each row that has none of its own.
   *
   * @param publisherIds devices that may publish, whatever their rows say
   */
  record Defaults(
      @Nullable String village,
      String district,
      List<String> facilityIds,
      List<String> publisherIds) {
    static final Defaults NONE = new Defaults(null, "", List.of(), List.of());
  }

  /**
   * An omitted value is taken from {@code authority}'s roster, or else from {@code invitations}.
   */
  RegisterReader(ProgramAuthority authority, List<Invitation> invitations, Mode mode) {
    this.authority = authority;
    this.mode = mode;
    authority.getRosterView().listFacilities().stream()
        .flatMap(entry -> Facilities.listAssignedIndexes(entry).stream())
        .flatMap(index -> Stream.ofNullable(authority.findMember(index)))
        .forEach(member -> facilityMemberIds.add(member.enrolment().deviceId()));
    invitations.stream()
        .filter(invitation -> !invitation.used() && !invitation.facilities().isEmpty())
        .forEach(invitation -> facilityMemberIds.add(invitation.enrolment().deviceId()));
    invitations.forEach(
        invitation -> invitedById.put(invitation.enrolment().deviceId(), invitation.enrolment()));
  }

  void addArgument(String deviceId, String name, Defaults defaults) {
    try {
      addDevice(
          createEnrolment(
              deviceId,
              name,
              defaults.village(),
              defaults.district(),
              isPublisher(deviceId, null, defaults)),
          defaults.facilityIds());
    } catch (IllegalArgumentException e) {
      errors.add(String.valueOf(e.getMessage()));
    }
  }

  /** Reads a CSV file, or a workbook's only visible sheet or the one named {@code register}. */
  void addFile(Path file, Defaults defaults) {
    if (file.toString().matches("(?i).*\\.(ods|xls|xlsb)")) {
      throw new ScenarioException(file.toString(), "cannot be read; save it as XLSX or CSV");
    }
    String text =
        file.toString().matches("(?i).*\\.xls[xm]")
            ? selectSheet(file, Workbooks.convertIdentifierSheets(file))
            : null;
    SCHEMA.forEachRow(
        file,
        text,
        row -> {
          try {
            addRow(row, defaults);
          } catch (IllegalArgumentException e) {
            throw e instanceof ScenarioException
                ? e
                : row.createError(String.valueOf(e.getMessage()));
          }
        },
        error -> errors.add(String.valueOf(error.getMessage())));
    rejectSimilarIds();
  }

  /** Throws an {@link IllegalArgumentException} with one line for each bad row, if there is any. */
  Register buildRegister() {
    if (!errors.isEmpty()) {
      String heading =
          errors.size() == 1 ? "" : errors.size() + " rows are invalid, so nothing was changed:\n";
      throw new IllegalArgumentException(
          Terminal.escapeControls(heading + String.join("\n", errors)));
    }
    return new Register(enrolments, memberIdsByFacility, listsAllMemberships, statedColumnsById);
  }

  /** Adds an error for each new row that may duplicate an unlisted device, even a revoked one. */
  private void rejectSimilarIds() {
    SimilarIds unlisted =
        new SimilarIds(
            Stream.concat(
                    authority.listMembers().stream()
                        .filter(member -> !member.isFacility())
                        .map(Member::enrolment),
                    invitedById.values().stream())
                .filter(known -> !deviceIds.contains(known.deviceId())));
    for (Enrolment enrolment : enrolments) {
      CsvRow row = rowsById.get(enrolment.deviceId());
      if (row != null && findPrevious(enrolment.deviceId()).isEmpty()) {
        unlisted
            .findSimilarDevice(enrolment)
            .map(known -> row.createFieldError("device_id", SIMILAR_ID.formatted(known.deviceId())))
            .ifPresent(error -> errors.add(String.valueOf(error.getMessage())));
      }
    }
  }

  private static String selectSheet(Path workbook, Map<String, String> sheets) {
    sheets.values().removeIf(String::isBlank);
    for (Map.Entry<String, String> sheet : sheets.entrySet()) {
      if (sheets.size() == 1 || sheet.getKey().strip().equalsIgnoreCase("register")) {
        return sheet.getValue();
      }
    }
    throw new ScenarioException(
        workbook.toString(),
        "expected one visible sheet, or one named register; found " + sheets.keySet());
  }

  private void addRow(CsvRow row, Defaults defaults) {
    String deviceId = normalizeText(row.getText("device_id"));
    rowsById.putIfAbsent(deviceId, row);
    String cellVillage = normalizeText(row.getOptionalText("village"));
    String village = cellVillage.isEmpty() ? defaults.village() : cellVillage;
    if (village == null && row.hasColumn("village") && findPrevious(deviceId).isEmpty()) {
      requireUsableId(deviceId);
      throw row.createError(
          "the village of '"
              + deviceId
              + "' is blank; fill it in"
              + (mode == Mode.SYNC ? "" : ", or give --village for such rows"));
    }
    List<String> unknownColumns = row.listUnknownColumns(SCHEMA);
    if (village == null && findPrevious(deviceId).isEmpty() && !unknownColumns.isEmpty()) {
      throw row.createError(
          "'%s' has no village, and the columns %s are unknown; name them as %s"
              .formatted(deviceId, unknownColumns, COLUMNS_HELP));
    }
    rejectLostLetters(row, "name", findPrevious(deviceId).map(Enrolment::name));
    rejectLostLetters(row, "village", findPrevious(deviceId).map(Enrolment::village));
    rejectLostLetters(row, "district", findPrevious(deviceId).map(Enrolment::district));
    String facilities = normalizeText(row.getOptionalText("facility"));
    for (String facilityId : LIST_SEPARATOR.splitAsStream(facilities).toList()) {
      String word = Names.getComparisonKey(facilityId);
      if (!word.isEmpty()
          && (NO_WORDS.contains(word) || PLACEHOLDERS.contains(word))
          && authority.findMember(facilityId) == null) {
        throw row.createFieldError(
            "facility",
            "may mean no facility; if so, leave the cell blank; if not, first run 'vikela program facility create'");
      }
    }
    if (mode == Mode.SYNC) {
      if (findPrevious(deviceId).map(Enrolment::publisher).orElse(false)) {
        row.requireField("publisher");
      }
      if (facilityMemberIds.contains(deviceId)) {
        row.requireField("facility");
      }
    }
    listsAllMemberships = row.hasColumn("facility");
    statedColumnsById.put(
        deviceId,
        Stream.concat(
                Stream.of("name", "village").filter(row::hasValue),
                Stream.of("publisher").filter(row::hasColumn))
            .toList());
    addDevice(
        createEnrolment(
            deviceId,
            normalizeText(row.getOptionalText("name")),
            village,
            row.hasValue("district") ? normalizeText(row.getText("district")) : defaults.district(),
            isPublisher(deviceId, row, defaults)),
        facilities.isEmpty()
            ? defaults.facilityIds()
            : LIST_SEPARATOR.splitAsStream(facilities).distinct().toList());
  }

  /** A text that the roster has already stays usable. */
  private static void rejectLostLetters(CsvRow row, String column, Optional<String> previous) {
    String text = normalizeText(row.getOptionalText(column));
    if (text.contains("?") && !previous.equals(Optional.of(text))) {
      throw row.createFieldError(
          column,
          "has '?', which a spreadsheet writes for a letter that the file's encoding lacks; save it as XLSX or CSV UTF-8");
    }
  }

  private void addDevice(Enrolment enrolment, List<String> facilityIds) {
    String deviceId = enrolment.deviceId();
    if (authority.findMember(deviceId) != null
        && (enrolment.publisher() || !facilityIds.isEmpty())) {
      authority.getDevice(deviceId);
    }
    for (String facilityId : facilityIds) {
      requireUsableFacility(facilityId);
      memberIdsByFacility.computeIfAbsent(facilityId, id -> new ArrayList<>()).add(deviceId);
    }
    enrolments.add(enrolment);
  }

  private Enrolment createEnrolment(
      String deviceId,
      String givenName,
      @Nullable String givenVillage,
      String givenDistrict,
      boolean publisher) {
    requireUsableId(deviceId);
    Optional<Enrolment> previous = findPrevious(deviceId);
    String name = givenName.isEmpty() ? previous.map(Enrolment::name).orElse(deviceId) : givenName;
    String village =
        givenVillage == null
            ? previous.map(Enrolment::village).orElseGet(() -> getOnlyVillage(deviceId))
            : givenVillage.strip();
    Names.requireLegible("name", name);
    Names.requireLegible("village", village);
    String district =
        givenDistrict.isBlank()
            ? previous.map(Enrolment::district).orElse("")
            : givenDistrict.strip();
    return new Enrolment(deviceId, name, village, publisher, district);
  }

  /** Also reserves {@code deviceId} against later rows. */
  private void requireUsableId(String deviceId) {
    ProgramDirectory.requireValidId(deviceId);
    if (!deviceIds.add(deviceId)) {
      throw new IllegalArgumentException("device_id '" + deviceId + "' is given twice");
    } else if (newFacilityIds.containsKey(deviceId)) {
      throw new IllegalArgumentException(
          "device_id '" + deviceId + "' is the facility of an earlier row");
    } else if (mode == Mode.ENROLL
        || (mode != Mode.REPLACE && authority.findMember(deviceId) == null)) {
      requireUnusedId(deviceId);
    } else if (mode != Mode.SYNC) {
      authority.getDevice(deviceId);
    }
  }

  private void requireUnusedId(String deviceId) {
    if (authority.findMember(deviceId) != null) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' is already enrolled; 'vikela program sync' applies a changed register");
    }
    authority.requireUnusedId(deviceId);
  }

  private void requireUsableFacility(String facilityId) {
    try {
      if (authority.findMember(facilityId) != null) {
        authority.getFacility(facilityId);
        return;
      }
      ProgramDirectory.requireValidId(facilityId);
      authority.requireUnusedId(facilityId);
      if (deviceIds.contains(facilityId)) {
        throw new IllegalArgumentException("it is a device, not a facility");
      }
      String spelling = newFacilityIds.computeIfAbsent(facilityId, id -> id);
      if (!spelling.equals(facilityId)) {
        throw new IllegalArgumentException("an earlier row spells it '" + spelling + "'");
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "facility '" + facilityId + "' is not a valid address: " + e.getMessage(), e);
    }
  }

  private boolean isPublisher(String deviceId, @Nullable CsvRow row, Defaults defaults) {
    if (defaults.publisherIds().contains(deviceId)) {
      return true;
    } else if (row == null || !row.hasColumn("publisher")) {
      return mode == Mode.SYNC && findPrevious(deviceId).map(Enrolment::publisher).orElse(false);
    }
    String word = Names.getComparisonKey(row.getOptionalText("publisher"));
    if (!YES_WORDS.contains(word) && !NO_WORDS.contains(word)) {
      throw row.createFieldError("publisher", "is neither yes nor no");
    }
    return YES_WORDS.contains(word);
  }

  private Optional<Enrolment> findPrevious(String deviceId) {
    Member member = authority.findMember(deviceId);
    Enrolment invited = invitedById.get(deviceId);
    if (member == null || (invited != null && (member.revoked() || mode == Mode.REPLACE))) {
      return Optional.ofNullable(invited);
    }
    // A revoked entry can have its village's former name.
    String village = authority.getVillageName(member.villageIndex());
    return Optional.of(member.enrolment().withVillage(village));
  }

  private String getOnlyVillage(String deviceId) {
    if (villages == null) {
      Map<String, String> villagesByKey = new HashMap<>();
      Stream.concat(
              authority.listMembers().stream()
                  .map(member -> authority.getVillageName(member.villageIndex())),
              invitedById.values().stream()
                  .filter(invited -> authority.findMember(invited.deviceId()) == null)
                  .map(Enrolment::village))
          .distinct()
          .forEach(village -> villagesByKey.putIfAbsent(Names.getComparisonKey(village), village));
      villages = List.copyOf(villagesByKey.values());
    }
    if (villages.size() > 1) {
      throw new IllegalArgumentException(
          "'%s' has no village, and the programme has %d; give %sa village column"
              .formatted(deviceId, villages.size(), mode == Mode.SYNC ? "" : "--village or "));
    }
    return villages.isEmpty() ? DEFAULT_VILLAGE : villages.get(0);
  }

  /**
   * Removes differences that a spreadsheet does not show, and that would otherwise count as edits.
   */
  private static String normalizeText(String text) {
    return SPACES.matcher(Normalizer.normalize(text, Normalizer.Form.NFC)).replaceAll(" ").strip();
  }
}
