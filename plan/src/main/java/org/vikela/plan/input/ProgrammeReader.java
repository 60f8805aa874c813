package org.vikela.plan.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Distances;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Event;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Site;

/** Reads a programme. docs/planning.md describes the sheets. */
public final class ProgrammeReader {
  private ProgrammeReader() {}

  /**
   * Reads the workbook or directory at {@code path}.
   *
   * @param overrides assumptions by key, which take precedence over the assumptions sheet
   * @param warnings receives a message for each ignored sheet, and each hospital that no courier
   *     can reach
   * @throws ScenarioException that lists every invalid row
   */
  public static Programme readProgramme(
      Path path, Map<String, String> overrides, Consumer<String> warnings) throws IOException {
    Sheets sheets = new Sheets(path, warnings);
    Assumptions assumptions = readAssumptions(sheets, overrides);
    SiteReader sites = new SiteReader(sheets);
    Distances distances = sites.computeDistances(assumptions.getValue(Assumption.DETOUR_FACTOR));
    List<Event> events = new EventReader(sites, distances, assumptions).readEvents(sheets);
    List<Courier> couriers = new CourierReader(sheets, sites, distances).readCouriers();
    List<Equipment> equipment = new ArrayList<>();
    sheets.forEachRow(
        Table.RELAYS,
        row -> {
          int site = sites.resolveSite(row, "village");
          equipment.add(
              new Equipment(
                  site, row.hasValue("uplink") ? sites.resolveSite(row, "uplink") : site));
          if (row.hasValue("gateway")) {
            equipment.add(new Equipment(site, sites.resolveSite(row, "gateway"), true));
          }
        });
    sheets.throwErrors();
    reportUnreachableHospitals(sites.getSites(), distances, warnings);
    String name = String.valueOf(path.toAbsolutePath().normalize().getFileName());
    return new Programme(
        name,
        sites.getSites(),
        distances,
        events,
        new Network(
            couriers,
            equipment,
            assumptions.getInteger(Assumption.HUB_COUNT),
            assumptions.getValue(Assumption.RELAY_VISIT_SHARE)),
        assumptions);
  }

  /** This is no error, as an uplink needs no road. */
  private static void reportUnreachableHospitals(
      List<Site> sites, Distances distances, Consumer<String> warnings) {
    sites.stream()
        .filter(site -> Double.isInfinite(distances.getKm(site.clinic(), site.hospital())))
        .map(
            site ->
                "hospital %s is at an unknown distance from %s, so no courier is proposed between them; add coordinates or a road"
                    .formatted(sites.get(site.hospital()).name(), sites.get(site.clinic()).name()))
        .distinct()
        .forEach(warnings);
  }

  private static Assumptions readAssumptions(Sheets sheets, Map<String, String> overrides) {
    Map<Assumption, Double> values = new EnumMap<>(Assumption.class);
    sheets.forEachRow(
        Table.ASSUMPTIONS,
        row -> {
          double value = row.getNumber("value", Integer.MIN_VALUE, Integer.MAX_VALUE);
          try {
            putAssumption(row.getOptionalText("assumption"), Assumption.formatValue(value), values);
          } catch (IllegalArgumentException e) {
            throw row.createError(String.valueOf(e.getMessage()));
          }
        });
    overrides.forEach((key, text) -> putAssumption(key, text, values));
    return new Assumptions(values);
  }

  private static void putAssumption(String key, String text, Map<Assumption, Double> values) {
    Assumption assumption = Assumption.parseKey(key);
    values.put(assumption, assumption.parseValue(text));
  }
}
