package org.vikela.plan.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Distances;
import org.vikela.plan.programme.Event;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Site;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Stop;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.ScenarioException;

class ProgrammeReaderTest {
  private final List<String> warnings = new ArrayList<>();

  @TempDir Path directory;

  @BeforeEach
  void writeVillages() throws IOException {
    writeSheet(
        "villages",
        "village,workers,clinic,km\nMto Mdogo,4,Mto Mdogo,\nKilima,6,Mto Mdogo,7.5\nBonde,3,Mto Mdogo,20\n");
  }

  @ParameterizedTest
  @CsvSource({"markets, 4:00", "meetings, 4:00", "markets, 4:00 PM"})
  void eventBeforeSixIsRefusedUnlessItSaysAm(String sheet, String end) throws IOException {
    writeSheet(sheet, "village,days,start,end\nKilima,Mon,2:00," + end);
    assertThatThrownBy(() -> readProgramme(directory))
        .hasMessageContainingAll(sheet + ".csv:2: start '2:00'", "write 14:00");

    writeSheet(sheet, "village,days,start,end\nKilima,Mon,2:00 AM,4:00\nBonde,Mon,5:00,13:00");
    assertThat(readProgramme(directory).events()).hasSize(2);
  }

  @Test
  void laterStopDecidesWhetherARoundMayBeInTheAfternoon() throws IOException {
    String rows = "courier,days,village,time\nA,Mon,Kilima,1:00\n,,Bonde,3:00\n,,Kilima,5:00 ";
    writeSheet("couriers", rows + "PM");
    assertThatThrownBy(() -> readProgramme(directory)).hasMessageContaining("write 13:00");

    writeSheet("couriers", rows + "AM");
    assertThat(readProgramme(directory).network().couriers()).hasSize(1);
  }

  @Test
  void roundBeforeSixIsRefusedUnlessItSaysAm() throws IOException {
    String rows = "courier,days,village,time\nA,Mon-Fri,Kilima,1:00%s\n,,Bonde,3:00";
    writeSheet("couriers", rows.formatted(""));
    assertThatThrownBy(() -> readProgramme(directory))
        .hasMessageContainingAll("couriers.csv:2: time '1:00'", "write 13:00");

    writeSheet("couriers", rows.formatted(" AM") + "\nB,Mon,Kilima,5:30\n,,Bonde,9:00");
    assertThat(readProgramme(directory).network().couriers()).hasSize(2);
  }

  @Test
  void exampleWorkbookEqualsTheExampleDirectory() throws IOException {
    Programme expected = readProgramme(Path.of("../examples/programme"));

    Programme actual = readProgramme(Path.of("../examples/programme.xlsx"));

    assertThat(actual.sites())
        .isEqualTo(expected.sites())
        .filteredOn(site -> site.workerCount() > 0)
        .hasSize(40);
    assertThat(actual.events()).isEqualTo(expected.events());
    assertThat(actual.network()).isEqualTo(expected.network());
    assertThat(actual.distances().getKm(3, 30)).isEqualTo(expected.distances().getKm(3, 30));
    assertThat(warnings).isEmpty();
  }

  @Test
  void errorInAWorkbookNamesItsSheetAndRow() {
    assertThatThrownBy(() -> readProgramme(Path.of("src/test/resources/invalid.xlsx")))
        .hasMessageContainingAll(
            "2 errors",
            "invalid.xlsx[Villages]:6: workers 'many'",
            "invalid.xlsx[Villages]:7: workers '#N/A'");
  }

  @Test
  void sheetWithTitleSemicolonsAndDecimalCommasGivesTheSameProgramme() throws IOException {
    List<Site> expected = readProgramme(directory).sites();
    writeSheet(
        "villages",
        "\uFEFFOur villages;;;\r\n\r\nVillage;Workers;Clinic;KM\r\nMto Mdogo;4;MTO\u00A0MDOGO;\r\n;;;\r\nKilima;6;mto mdogo;7,5\r\nBonde;3;Mto Mdogo;20\r\n");

    Programme actual = readProgramme(directory);

    assertThat(actual.sites()).isEqualTo(expected);
    assertThat(actual.distances().getKm(1, 2)).isEqualTo(27.5);
  }

  @Test
  void coordinatesGiveDistancesWhereNoRoadIsListed() throws IOException {
    writeSheet(
        "villages",
        "village,workers,clinic,latitude,longitude\nA,1,A,0,30\nB,1,A,0.1,30\nC,1,A,0.2,30\n");
    writeSheet("roads", "from,to,km\nA,C,50\n");

    Distances distances = readProgramme(directory).distances();

    assertThat(distances.getKm(0, 1)).isCloseTo(1.4 * 11.12, within(0.01));
    assertThat(distances.getKm(0, 2)).isEqualTo(50);
  }

  @Test
  void allBadRowsOfAllSheetsAreReportedAtOnce() throws IOException {
    writeSheet(
        "markets",
        "village,days,start,end\nKilma,Mon,,\nBonde,Someday,,\nBonde,Mon,14:00,2:00\nBonde,Mon,,,extra\n");
    writeSheet(
        "couriers",
        "courier,days,village,time\nA,Mon,Kilima,8:00\nA,Mon,Bonde,8:05\nA,Mon,Kilima,25:00\n");
    writeSheet("assumptions", "assumption,value\nhospital_share,15\n");

    assertThatThrownBy(() -> readProgramme(directory))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContainingAll(
            "7 errors",
            "markets.csv:2: village 'Kilma' is not in the villages sheet; did you mean 'Kilima'?",
            "markets.csv:3: days 'Someday'",
            "markets.csv:4: end '2:00'",
            "markets.csv:5: 5 fields",
            "couriers.csv:3: time '8:05' is too soon",
            "couriers.csv:4: time '25:00'",
            "assumptions.csv:2: hospital_share '15'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Mon, Thu|14:30|Mon Thu|14:30",
        "mondays and Fri.|2:30\u202FPM|Mon Fri|14:30",
        "Sat – Mon|08:30:00|Mon Sat Sun|08:30",
        "mardi et jeudi|8h30|Tue Thu|08:30",
        "Jumatatu/Ijumaa|0.35416666666666669|Mon Fri|08:30",
        "Tue to Wed|12:05 a.m.|Tue Wed|00:05"
      })
  void weekdaysAndTimesHaveSeveralSpellings(
      String days, String time, String expectedDays, String expectedTime) throws IOException {
    writeSheet("meetings", "village;days;start\nKilima;" + days + ";" + time + "\n");

    Event event = readProgramme(directory).events().get(0);

    assertThat(String.join(" ", event.recurrence().weekdays().listNames())).isEqualTo(expectedDays);
    assertThat(Slots.formatTime(event.startSlot())).isEqualTo(expectedTime);
  }

  @Test
  void mergedCellsRepeatTheRowAboveAndAOneWayServiceIsFixed() throws IOException {
    writeSheet(
        "couriers",
        "courier,days,village,time,leave\nAsha,Mon-Wed,Kilima,,8:00\n,,Mto Mdogo,9:00,11:00\n,,Kilima,12:00,\nBus,daily,Bonde,7:00,\n,,Kilima,8:00,\n");

    List<Courier> couriers = readProgramme(directory).network().couriers();

    assertThat(couriers).extracting(Courier::fixed).containsExactly(false, true);
    assertThat(couriers.get(0).rounds())
        .containsExactly(
            new Round(
                new Weekdays(0b111),
                List.of(new Stop(1, 96), new Stop(0, 108), new Stop(0, 132), new Stop(1, 144))));
  }

  @Test
  void optionOverridesTheAssumptionsSheetAndAnUnknownSheetIsAWarning() throws IOException {
    writeSheet("assumptions", "assumption,value\nhospital_share,0.3\nrest_weekday,5\n");
    writeSheet("riders", "courier\n");

    Assumptions assumptions =
        ProgrammeReader.readProgramme(directory, Map.of("rest_weekday", "6"), warnings::add)
            .assumptions();

    assertThat(assumptions.overrides())
        .isEqualTo(Map.of(Assumption.HOSPITAL_SHARE, 0.3, Assumption.REST_WEEKDAY, 6.0));
    assertThat(warnings).singleElement().asString().contains("riders.csv is ignored");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {",value\nnew_courier_weekly_km,\"1,200\"", ";value\nnew_courier_weekly_km;1.200"})
  void ambiguousAssumptionIsRefused(String suffix) throws IOException {
    writeSheet("assumptions", "assumption" + suffix);

    assertThatThrownBy(() -> readProgramme(directory)).hasMessageContaining("is ambiguous");
  }

  @Test
  void ambiguousOptionIsRefused() {
    assertThatThrownBy(() -> Assumption.NEW_COURIER_WEEKLY_KM.parseValue("1,200"))
        .hasMessageContaining("is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LUNDI A VENDREDI",
        "lundi à vendredi",
        "lundi au vendredi",
        "Jumatatu hadi Ijumaa"
      })
  void weekdayRangeMayBeInFrenchOrSwahili(String days) throws IOException {
    writeSheet("markets", "village,days\nBonde,Mon-Fri\n");
    Programme expected = readProgramme(directory);
    writeSheet("markets", "village,days\nBonde," + days);

    assertThat(readProgramme(directory).events()).isEqualTo(expected.events());
  }

  @Test
  void stopThatIsInOrderOnlyAsAnAfternoonTimeIsRefusedUnlessItSaysAm() throws IOException {
    String rows = "courier,days,village,time\nA,Mon,Kilima,11:00\n,,Bonde,12:30\n,,Kilima,2:00";
    writeSheet("couriers", rows);
    assertThatThrownBy(() -> readProgramme(directory))
        .hasMessageContainingAll("couriers.csv:4: time '2:00'", "write 14:00");

    writeSheet("couriers", rows + " AM");
    assertThat(readProgramme(directory).network().couriers()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"09:30", "10:30", "0.375"})
  void stopsWith24HourTimesMayBeInAnyOrder(String time) throws IOException {
    String firstRows = "courier,days,village,time\nA,Mon,Kilima,07:00\n";
    writeSheet("couriers", firstRows + ",,Bonde," + time + "\n,,Kilima,14:00");
    List<Courier> expected = readProgramme(directory).network().couriers();
    writeSheet("couriers", firstRows + ",,Kilima,14:00\n,,Bonde," + time);

    assertThat(readProgramme(directory).network().couriers()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"Mon, 2:00", "Mon, 02:00", "Mon, 6:00", "Mon, 0.25", "daily, 2:00"})
  void afternoonTimeIsRefusedAfterAStopOnOverlappingDays(String days, String time)
      throws IOException {
    writeSheet(
        "couriers",
        "courier,days,village,time\nA,Mon Thu,Kilima,11:00\n,,Bonde,12:30\n,Tue,Kilima,1:00\n"
            + ",%s,Kilima,%s".formatted(days, time));

    assertThatThrownBy(() -> readProgramme(directory))
        .hasMessageContainingAll("couriers.csv:5", "is before the previous stop at 12:30");
  }

  @Test
  void hospitalAtAnUnknownDistanceIsReported() throws IOException {
    writeSheet(
        "villages", "village,workers,clinic,hospital\nKilima,6,Kilima,Mjini\nMjini,0,Mjini,\n");

    readProgramme(directory);

    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("Mjini is at an unknown distance from Kilima");
  }

  private void writeSheet(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name + ".csv"), text);
  }

  private Programme readProgramme(Path path) throws IOException {
    return ProgrammeReader.readProgramme(path, Map.of(), warnings::add);
  }
}
