package org.vikela.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.analysis.output.Json;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.PageBrowser;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioReader;

class PlanCommandTest {
  private final StringWriter errors = new StringWriter();

  @TempDir Path directory;

  @BeforeEach
  void writeProgramme() throws IOException {
    Files.writeString(
        directory.resolve("villages.csv"),
        "village,workers,clinic,km,signal\nTown,0,,\n<b>Near</b>,5,Town,20\nFar,5,Town,300,yes\n");
    Files.writeString(
        directory.resolve("couriers.csv"),
        "courier,days,village,time\nAsha,Mon Thu,Town,10:00\n,,<b>Near</b>,12:00\n,,Town,14:00\n");
  }

  @Test
  void planDeletesOnlyTheRunsOfAnEarlierPlan() throws IOException {
    Path runs = directory.resolve("output/runs");
    Files.createFile(Files.createDirectories(runs.resolve("present-2")).resolve("summary.json"));
    Path otherRun = Files.createDirectories(runs.resolve("present-slow"));

    assertThat(runPlan(directory, "--simulations=0")).isZero();

    assertThat(runs.toFile().listFiles()).containsExactly(otherRun.toFile());
  }

  @Test
  void simulationsConfirmThePlan() {
    assertThat(runPlan(directory, "--changes=2", "--simulations=2", "--set=warmup_week_count=0"))
        .as("%s", errors)
        .isZero();

    JsonNode plan = Json.readFile(directory.resolve("output/plan.json"));
    assertThat(plan.at("/best/changes").findValuesAsText("kind")).contains("uplink");
    assertThat(plan.at("/full/simulations")).hasSize(2);
    for (int index = 0; index < 2; index++) {
      JsonNode run = plan.at("/full/simulations/" + index);
      assertThat(run.get("on_time_share").asDouble())
          .isGreaterThan(
              plan.at("/present/simulations/" + index + "/on_time_share").asDouble() + 0.3)
          .isLessThanOrEqualTo(run.get("oracle_share").asDouble());
    }
    assertThat(ScenarioReader.open(directory.resolve("output/scenarios/full")).load().notes())
        .isNotEmpty();
    assertThat(plan.at("/rollouts/hub_relays_visits/simulations/0/on_time_share").asDouble())
        .isGreaterThan(plan.at("/present/simulations/0/on_time_share").asDouble() + 0.3);
    Scenario connected =
        ScenarioReader.open(directory.resolve("output/scenarios/hub_relays_visits")).load();
    assertThat(connected.coverage()).isNotEmpty();
    assertThat(connected.devices())
        .filteredOn(DeviceSpec::mains)
        .extracting(DeviceSpec::role)
        .containsExactly("facility", "relay", "hub");
  }

  @Test
  void gatewaysAreProposedWithinTheEnteredRangeAtTheEnteredCosts() throws IOException {
    Files.writeString(
        directory.resolve("assumptions.csv"),
        "assumption,value\ngateway_monthly_cost,10\nrelay_monthly_cost,7\nwarmup_week_count,0\n");
    assertThat(runPlan(directory, "--kinds=gateway")).isEqualTo(2);
    assertThat(errors.toString()).contains("--set gateway_range_km");

    assertThat(
            runPlan(directory, "--kinds=gateway", "--set=gateway_range_km=25", "--simulations=1"))
        .as("%s", errors)
        .isZero();

    JsonNode plan = Json.readFile(directory.resolve("output/plan.json"));
    assertThat(plan.at("/best/changes").findValuesAsText("description"))
        .containsExactly("Link Town and <b>Near</b> by radio gateways");
    assertThat(plan.at("/best/added_monthly_cost").asDouble()).isEqualTo(2 * 10 + 7);
    assertThat(plan.at("/rollouts/gateways/gain")).isEqualTo(plan.at("/best/gain"));
    assertThat(plan.at("/best/simulations/0/on_time_share").asDouble())
        .isGreaterThan(plan.at("/present/simulations/0/on_time_share").asDouble() + 0.1);

    Files.writeString(directory.resolve("relays.csv"), "village,gateway\n<b>Near</b>,Town\n");
    assertThat(
            runPlan(directory, "--kinds=gateway", "--set=gateway_range_km=25", "--simulations=0"))
        .isZero();
    JsonNode next = Json.readFile(directory.resolve("output/plan.json"));
    assertThat(next.at("/present/on_time_share")).isEqualTo(plan.at("/best/on_time_share"));
    assertThat(next.at("/best/changes")).isEmpty();
  }

  @Test
  void rolloutsHaveTheEnteredCostsAndOmitWhatTheProgrammeHas() throws IOException {
    Files.writeString(
        directory.resolve("assumptions.csv"),
        "assumption,value\nhub_monthly_cost,100\ndata_monthly_cost,2\n");
    assertThat(runPlan(directory, "--simulations=0")).isZero();
    JsonNode before = Json.readFile(directory.resolve("output/plan.json"));
    assertThat(
            runPlan(
                directory, "--simulations=0", "--set=hub_count=1", "--set=relay_monthly_cost=7"))
        .isZero();
    JsonNode after = Json.readFile(directory.resolve("output/plan.json"));

    // Ten workers, a courier and the clinic need data.
    assertThat(before.at("/rollouts/hub/added_monthly_cost").asDouble()).isEqualTo(124);
    assertThat(before.at("/rollouts/relays/added_monthly_cost").isNull()).isTrue();
    assertThat(before.at("/rollouts/hub_visits/gain").asDouble())
        .isGreaterThan(before.at("/rollouts/hub/gain").asDouble());
    assertThat(after.at("/present/on_time_share"))
        .isEqualTo(before.at("/rollouts/hub/on_time_share"));
    assertThat(after.at("/rollouts/relays/added_monthly_cost").asDouble()).isEqualTo(7);
    assertThat(after.get("rollouts").fieldNames())
        .toIterable()
        .containsExactly("relays", "visits", "relays_visits");
    assertThat(directory.resolve("output/scenarios/hub_relays_visits")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "--changes=0, --changes",
    "--simulations=-1, --simulations",
    "--set=rest_weekdy=1, expected rest_weekday",
    "--set=rest_weekday=1.5, an integer"
  })
  void invalidOptionIsOneLineAndWritesNothing(String option, String expectedText) {
    assertThat(runPlan(directory, option)).isEqualTo(2);

    assertThat(errors.toString()).contains(expectedText).hasLineCount(1);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  @Nested
  class ReportPage {
    @RegisterExtension final PageBrowser browser = new PageBrowser();

    @Test
    void exampleIsReadableOnALaptopAPhoneAndInGreyPrint() throws IOException {
      assertThat(runPlan(Path.of("../examples/programme.xlsx"), "--simulations=0"))
          .as("%s", errors)
          .isZero();

      browser.openFile(directory.resolve("output/report.html"));

      browser.waitForCount("#villages tbody tr", 41);
      browser.waitForCount("#map .map text", 2 * 41);
      browser.waitForCount("#changes ol:first-of-type > li", 5);
      browser.waitForText("#signal-and-relays", "A hub", "A relay in each village", "Not entered");
      browser.waitForText("#timetables", "New courier, from", " a week; today");
      for (int width : List.of(1100, 390)) {
        browser.setScreenSize(width, 800);
        browser.assertReadable();
        browser.saveScreenshot("plan-" + width);
      }
      browser.emulateGreyPrint();
      browser.assertReadable();
      browser.waitForCondition("#timetables", "getComputedStyle(element).breakBefore === 'page'");
    }

    @Test
    void namesStayTextAndOverridesAndMissingSimulationsAreStated() {
      assertThat(runPlan(directory, "--simulations=0", "--set=courier_stop_minutes=25")).isZero();

      browser.openFile(directory.resolve("output/report.html"));

      browser.waitForText("#villages tbody tr", "Far", "0%", "Over 7 days");
      browser.waitForText("#villages", "<b>Near</b>");
      browser.waitForCount("b", 0);
      browser.waitForText("#assumptions", "25", "Default: 10");
      browser.waitForText(".incomplete", "not confirmed by simulation");
    }
  }

  private int runPlan(Path programme, String... options) {
    Stream<String> arguments =
        Stream.of(
            "plan",
            programme.toString(),
            "--effort=0.01",
            "--output=" + directory.resolve("output"));
    return VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors, true))
        .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }
}
