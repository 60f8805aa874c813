package org.vikela.scenario.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Installation;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

class ScenarioReaderTest {
  private static final String LINK_HEADER =
      "start_s,end_s,device_a,device_b,channel,bits_per_s,loss_rate\n";
  private static final String CONTACTS = "start_s,end_s,device_a,device_b\n1.5,2000,a,b\n";
  private static final Contact EXPECTED_CONTACT = new Contact(1_500_000, 2_000_000_000, 0, 1);

  @TempDir Path directory;

  @BeforeEach
  void writeRequiredFiles() throws IOException {
    writeFile("scenario.toml", "duration_s = 86400\nwarmup_s = 0.5\n");
    writeFile("devices.csv", "device_id,village,role\na,v,worker\nb,v,clinic\n");
    writeFile("contacts.csv", CONTACTS);
  }

  @Test
  void flattensSettingsAndLocatesThem() throws IOException {
    writeFile(
        "scenario.toml",
        "duration_s = 10\nwarmup_s = 0.5\ncache_bytes = 2e9\n[radio]\nprofile = 'android-slow'\n");
    ScenarioHeader header = loadScenario().header();
    assertThat(header.warmupMicros()).isEqualTo(500_000);
    assertThat(header.settings())
        .isEqualTo(Map.of("cache_bytes", "2000000000", "radio.profile", "android-slow"));
    assertThat(header.locateSetting("radio.profile")).endsWith("scenario.toml:5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFstart_s,end_s,device_a,device_b\r\n1.5,2000,a,b\r\n,,,\r\n",
        "start_s,end_s,device_a,device_b\n1.5,\"2,000\",a,b\n",
        "start_s\tend_s\tdevice_a\tdevice_b\n1,5\t2.000\ta\tb\n",
        "start_s;end_s;device_a;device_b\n1.500;2000.000;a;b\n",
        "sep=;\nstart_s;end_s;device_a;device_b\n1,5;2.000,00;a;b",
        "Contacts,,\n\n Device B ,device_a,END_S,start_s,comment,\n a ,b,2E+03,1.50,x,\n",
        "\"start_s\",\"end_s\",\"device_a\",\"device_b\"\r\"1.5\",\"2,000.0\",\"a\",\"b\"\r",
        "start_s\tend_s\tdevice_a\tdevice_b\n\n1.5\t2\u00a0000\ta\tb\n"
      })
  void readsFilesSavedBySpreadsheets(String text) throws IOException {
    writeFile("contacts.csv", text);
    assertThat(loadScenario().contacts()).containsExactly(EXPECTED_CONTACT);
  }

  @Test
  void readsGroupedIntegersAndTypographicMinusSigns() throws IOException {
    writeFile(
        "devices.csv",
        "device_id;village;role;cache_bytes;clock_drift_ppm\na;v;r;1.500;−20\nb;v;r;;\n");
    DeviceSpec device = loadScenario().devices().get(0);
    assertThat(device.cacheBytes()).hasValue(1_500);
    assertThat(device.clockDriftPpm()).isEqualTo(-20);
  }

  @Test
  void tabsImplyNoDecimalMark() throws IOException {
    writeFile("contacts.csv", "start_s\tend_s\tdevice_a\tdevice_b\n3.600\t7.200\ta\tb\n");
    assertRejected(":2: start_s '3.600' is ambiguous");
  }

  @Test
  void laterRowOfAGatheringMovesItsDevice() throws IOException {
    writeFile(
        "gatherings.csv",
        "start_s,end_s,device_id,place,x_m,y_m\n0,9,a,well,1.5,-2\n0,9,b,well,,\n4,6,a,well,70,0\n");
    assertThat(loadScenario().gatherings().get(0).attendances())
        .containsExactly(
            new Attendance(0, 4_000_000, 0, "well", new Attendance.Position(1.5, -2)),
            new Attendance(0, 9_000_000, 1, "well"),
            new Attendance(4_000_000, 9_000_000, 0, "well", new Attendance.Position(70, 0)));
  }

  @Test
  void mergesEachDevicesCoverageAndClipsItToItsEnrolment() throws IOException {
    writeFile(
        "devices.csv",
        "device_id,village,role,hub,mains,enrolled_s\na,v,r,no,Yes,\nh,v,r,yes,,\nb,v,r,,,5\n");
    writeFile(
        "coverage.csv",
        "start_s,end_s,device_id,bytes_per_s\n4,9,a,20\n0,4,b,30\n1,4,a,10\n3,7,b,40\n");
    Scenario scenario = loadScenario();
    assertThat(scenario.devices())
        .map(DeviceSpec::installation)
        .containsExactly(Installation.MAINS, Installation.HUB, Installation.BATTERY);
    assertThat(scenario.coverage())
        .containsExactly(
            new Coverage(1_000_000, 9_000_000, 0, 10), new Coverage(5_000_000, 7_000_000, 2, 40));
  }

  @Test
  void rejectsCoverageWithoutAHub() throws IOException {
    writeFile("coverage.csv", "start_s,end_s,device_id,bytes_per_s\n4,9,a,20\n");
    assertRejected(":2: device_id 'a' has coverage, but no device of devices.csv has yes");
  }

  @Test
  void keepsEachLinksLossRateWhereRowsOfAPairOverlap() throws IOException {
    writeFile(
        "links.csv", LINK_HEADER + "2,9,b,a,c,1200,0.5\n0,4,a,b,c,1200,0.1\n1,2,a,b,d,300,0\n");
    assertThat(loadScenario().links())
        .containsExactly(
            new NarrowbandLink(0, 4_000_000, 0, 1, "c", 1200, 0.1),
            new NarrowbandLink(1_000_000, 2_000_000, 0, 1, "d", 300, 0),
            new NarrowbandLink(4_000_000, 9_000_000, 0, 1, "c", 1200, 0.5));
  }

  @Test
  void rejectsAChannelWithTwoRates() throws IOException {
    writeFile("links.csv", LINK_HEADER + "0,4,a,b,c,1200,0\n5,9,a,b,c,300,0\n");
    assertRejected(":3: bits_per_s '300' differs from 1200");
  }

  @Test
  void rejectsALossRateInPercent() throws IOException {
    writeFile("links.csv", LINK_HEADER + "0,4,a,b,c,1200,10\n");
    assertRejected(":2: loss_rate '10' is not between 0 and 1");
  }

  @Test
  void rejectsAHubOnABattery() throws IOException {
    writeFile("devices.csv", "device_id,village,role,hub,mains\na,v,r,yes,no\nb,v,r,,\n");
    assertRejected(":2: mains 'no' contradicts hub");
  }

  @Test
  void rejectsAPositionWithOneCoordinate() throws IOException {
    writeFile("gatherings.csv", "start_s,end_s,device_id,place,x_m\n0,9,a,well,1\n");
    assertRejected(":2: y_m is empty");
  }

  @Test
  void rejectsAnIdThatNoRosterHolds() throws IOException {
    writeFile("devices.csv", "device_id,village,role\n" + "a".repeat(129) + ",v,r\n");
    assertRejected("has more than 128 characters");
  }

  @Test
  void readsUtf16AndRejectsLegacyEncodings() throws IOException {
    Files.writeString(directory.resolve("contacts.csv"), CONTACTS, StandardCharsets.UTF_16);
    assertThat(loadScenario().contacts()).containsExactly(EXPECTED_CONTACT);
    Files.writeString(
        directory.resolve("contacts.csv"), CONTACTS + "1,2,é,b\n", StandardCharsets.ISO_8859_1);
    assertRejected("contacts.csv: the encoding is not UTF-8");
  }

  @Test
  void readsGzipUnlessItIsTruncatedOrShadowed() throws IOException {
    Path file = directory.resolve("contacts.csv.gz");
    try (OutputStream stream = new GZIPOutputStream(Files.newOutputStream(file))) {
      stream.write(CONTACTS.getBytes(StandardCharsets.UTF_8));
    }
    assertRejected("contacts.csv.gz exists too");
    Files.delete(directory.resolve("contacts.csv"));
    assertThat(loadScenario().contacts()).containsExactly(EXPECTED_CONTACT);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 10));
    assertRejected("contacts.csv.gz: cannot be read");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CONTACTS | 1,2,a,c | :3: device_b 'c' is an unknown device
      CONTACTS | 5,2,a,b | :3: end_s '2' is before start_s 5
      CONTACTS | 1,2,a,a | :3: device_b 'a' equals device_a
      CONTACTS | NaN,2,a,b | :3: start_s 'NaN' is not a number
      CONTACTS | -1,2,a,b | :3: start_s '-1' is not between
      CONTACTS | 1,"2,000",a,b | :3: end_s '2,000' is ambiguous
      CONTACTS | 1,2,a | :3: device_b is empty
      CONTACTS | 1,5,2,a,b | :3: 5 fields, but the header has 4
      CONTACTS | 1,2,a,"b/3,4,a,b | :3: field 4 has a line break or an unclosed quote
      DEVICES | a,v,r/a,v,r | :4: device_id 'a' is a duplicate
      DEVICES | a,v,r/Total,, | :4: village is empty
      NOTES | 1,a,b,1,urgent,1e9 | :3: ttl_s '1e9' exceeds 365 days
      FAULTS | 0,a,disk_wipe,/0,a,pause, | :4: duration_s is empty
      NOTES | 1,a,b,65537,urgent,9 | :3: size_bytes '65537' is not between 0 and 65536
      NOTES | 1,a,b,1.5,urgent,9 | :3: size_bytes '1.5' is not an integer
      NOTES | 1,a,b,1,high,9 | :3: priority 'high' is not one of [urgent, routine]
      NOTES | 1,a,b,1,urgent,0 | :3: ttl_s '0' is not positive
      FILES | 0,f,a,10/0,f,b,11 | :4: size_bytes '11' differs from 10
      REQUESTS | 0,a,f,9 | :3: file_id 'f' is an unknown file
      FAULTS | 0,a,clock_step,0 | :3: value is empty
      """)
  void namesTheFileLineAndColumnOfABadRow(Table table, String rows, String expected)
      throws IOException {
    writeFile(
        table.getFileName(),
        table.getSchema().requiredColumns() + "\n\n" + rows.replace('/', '\n'));
    assertRejected(table.getFileName() + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      contacts.csv | start_s,device_a,device_b | :1: missing column end_s;
      contacts.csv | start_s,end_s,device_a,device_b,bytes_per_second | :1: unknown column
      devices.csv | device_id,village,role,Drift (ppm) | :1: unknown column 'drift_(ppm)' resembles
      devices.csv | device_id,village,role,cahce_bytes | :1: unknown column 'cahce_bytes' resembles
      files.csv | time_s,file_id,publisher,size_bytes,ttl | :1: unknown column 'ttl' resembles
      note.csv | time_s | : not a table name; save it as notes.csv
      faults.csv.csv | time_s | : not a table name; save it as faults.csv
      scenario.toml | warmup_s = 0 | : duration_s is required
      scenario.toml | duration_s = 1/warmup_s = 2 | :2: warmup_s exceeds
      scenario.toml | duration_s = 1/routing = | :2: Unexpected
      scenario.toml | duration_s = 1/routing = [1] | :2: routing must be
      scenario.toml | generator.preset = 'tiny' | :1: generator.preset conflicts with devices.csv
      """)
  void rejectsBadHeadersAndSettings(String fileName, String text, String expected)
      throws IOException {
    writeFile(fileName, text.replace('/', '\n'));
    assertRejected(fileName + expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "{a = "})
  void rejectsDeeplyNestedSettings(String opening) throws IOException {
    writeFile("scenario.toml", "a = " + opening.repeat(20_000));
    assertRejected("scenario.toml: tables or arrays are nested too deeply");
  }

  @Test
  void spellingsOfAPlaceOrVillageAreOne() throws IOException {
    writeFile("devices.csv", "device_id,village,role\na,Ségou,worker\nb,SE\u0301GOU,clinic\n");
    writeFile(
        "gatherings.csv",
        "start_s,end_s,device_id,place\n1,9,a,Old market\n1,9,b,OLD\u00a0Market\u00a0\n");
    Scenario scenario = loadScenario();
    assertThat(scenario.devices()).map(DeviceSpec::village).containsOnly("Ségou");
    assertThat(scenario.gatherings()).map(row -> row.place()).containsOnly("Old market");
  }

  @Test
  void rejectsATitleThatNoDeviceCanPublish() throws IOException {
    writeFile("files.csv", "time_s,file_id,publisher,size_bytes\n1,video,a,160000000000\n");
    assertRejected("files.csv:2: size_bytes '160000000000' is not between 1 and 16000000000");
  }

  @Test
  void writtenTablesAndRecipeLoadAsTheGeneratedScenario() throws IOException {
    Recipe recipe =
        Recipe.of(Preset.TINY, 3)
            .with(Parameter.FAULTS, 40)
            .with(Parameter.CACHE_BYTES, 5_000)
            .with(Parameter.MOBILITY, "waypoint");
    Scenario expected = ScenarioGenerator.generate(recipe).load();
    ScenarioWriter.writeTables(ScenarioGenerator.generate(recipe), directory);
    Scenario fromTables = loadScenario();
    ScenarioWriter.writeRecipe(recipe, directory);
    for (Scenario actual : List.of(fromTables, loadScenario())) {
      assertThat(actual)
          .usingRecursiveComparison()
          .ignoringFields("header.settingLocations")
          .isEqualTo(expected);
    }
    writeFile("scenario.toml", "duration_s = 604800\n[generator]\npreset = 'tiny'\nvilages = 3\n");
    assertRejected("scenario.toml:4: generator.vilages is invalid");
  }

  private void assertRejected(String expected) {
    assertThatThrownBy(this::loadScenario)
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expected);
  }

  private Scenario loadScenario() {
    return ScenarioReader.open(directory).load();
  }

  private void writeFile(String fileName, String text) throws IOException {
    Files.writeString(directory.resolve(fileName), text);
  }
}
