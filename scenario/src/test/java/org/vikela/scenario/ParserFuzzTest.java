package org.vikela.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.io.ScenarioWriter;
import org.vikela.scenario.trace.TraceReader;

/**
 * Any input must either parse to a valid model or throw {@link ScenarioException}. The build runs
 * the seed inputs; {@code JAZZER_FUZZ=1 mvn -pl scenario test -Dtest=ParserFuzzTest#fuzzTable}
 * mutates them.
 */
class ParserFuzzTest {
  private static final List<String> TABLES =
      List.of("contacts", "gatherings", "notes", "files", "requests", "faults", "devices");

  @TempDir static Path directory;

  /** The first byte of a seed selects the element of {@link #TABLES}. */
  static Stream<byte[]> listTableSeeds() {
    return encodeSeeds(
        "\0start_s,end_s,device_a,device_b,bytes_per_s\n1.5,\"2,000.0\",a,b,1e3\n",
        "\1start_s;end_s;device_id;place\n1,5;9;a;well\n",
        "\2time_s,sender,destination,size_bytes,priority,ttl_s\n1,a,b,10,urgent,9\n",
        "\3time_s,file_id,publisher,size_bytes,ttl_s\n0,f,a,10,9\n",
        "\4time_s,device_id,file_id,ttl_s\n1,a,f,9\n",
        "\5time_s,device_id,kind,duration_s,value\n1,a,clock_step,,-5\n",
        "\6device_id,village,role,clock_drift_ppm,clock_offset_s,cache_bytes\na,v,r,1,-2,3\nb,v,r\n");
  }

  static Stream<byte[]> listSettingsSeeds() {
    return encodeSeeds("duration_s = 9\nwarmup_s = 1.5\n[radio]\nprofile = \"ble-wifi\"\n");
  }

  static Stream<byte[]> listTraceSeeds() {
    return encodeSeeds(
        "t,i,j\n20,1,2\n", "1 CONN a b up\n2 CONN a b down\n", "1 2 10 20\n2 1 30 30\n");
  }

  @MethodSource("listTableSeeds")
  @FuzzTest(maxDuration = "1m")
  void fuzzTable(byte[] input) throws IOException {
    if (input.length > 0) {
      checkScenario(
          TABLES.get(Math.floorMod(input[0], TABLES.size())) + ".csv",
          Arrays.copyOfRange(input, 1, input.length));
    }
  }

  @MethodSource("listSettingsSeeds")
  @FuzzTest(maxDuration = "1m")
  void fuzzSettings(byte[] input) throws IOException {
    checkScenario("scenario.toml", input);
  }

  @MethodSource("listTraceSeeds")
  @FuzzTest(maxDuration = "1m")
  void fuzzTrace(byte[] input) throws IOException {
    Path file = Files.write(directory.resolve("trace.txt"), input);
    checkContacts(() -> new TraceReader(null, Micros.PER_SECOND, 0).readTrace(file).contacts());
  }

  private static void checkScenario(String fileName, byte[] content) throws IOException {
    for (Path file : ScenarioWriter.listScenarioFiles(directory)) {
      Files.delete(file);
    }
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 100");
    Files.writeString(directory.resolve("devices.csv"), "device_id,village,role\na,v,r\nb,v,r");
    Files.writeString(directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b");
    Files.write(directory.resolve(fileName), content);
    checkContacts(() -> ScenarioReader.open(directory).load().contacts());
  }

  private static void checkContacts(Supplier<List<Contact>> parser) {
    try {
      assertThat(parser.get())
          .isSorted()
          .allSatisfy(
              contact -> {
                assertThat(contact.startMicros()).isNotNegative().isLessThan(contact.endMicros());
                assertThat(contact.deviceA()).isLessThan(contact.deviceB());
              });
    } catch (ScenarioException exception) {
      assertThat(exception).hasMessageStartingWith(directory.toString());
    }
  }

  private static Stream<byte[]> encodeSeeds(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(StandardCharsets.UTF_8));
  }
}
