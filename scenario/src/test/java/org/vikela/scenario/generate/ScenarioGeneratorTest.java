package org.vikela.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Publication;
import org.vikela.scenario.Scenario;

class ScenarioGeneratorTest {
  private static final Recipe WARD =
      Recipe.of(Preset.WARD, 1).with(Parameter.DAYS, 14).with(Parameter.TITLES, 20);
  private static final Recipe TINY = Recipe.of(Preset.TINY, 1);

  @Test
  void dependsOnlyOnTheSeed() {
    assertThat(loadScenario(TINY))
        .isEqualTo(loadScenario(TINY))
        .isNotEqualTo(loadScenario(TINY.with(Parameter.SEED, 2)));
  }

  @Test
  void followsTheTrafficModel() {
    Scenario scenario = loadScenario(WARD);
    assertThat(scenario.devices()).hasSize(750);
    assertThat(scenario.notes()).hasSizeBetween(69_900, 70_100);
    assertThat(scenario.notes().stream().filter(Note::urgent).count()).isBetween(6_700L, 7_300L);
    assertThat(scenario.gatherings())
        .hasSize(2)
        .allSatisfy(market -> assertThat(market.attendances()).hasSize(400));
  }

  @Test
  void filesAndFaultsDoNotChangeContactsOrNotes() {
    Scenario plain = loadScenario(TINY);
    Scenario variant =
        loadScenario(
            TINY.with(Parameter.TITLES, 0)
                .with(Parameter.FAULTS, 30)
                .with(Parameter.FAULT_KINDS, "crash, pause"));
    assertThat(variant.contacts()).isEqualTo(plain.contacts());
    assertThat(variant.notes()).isEqualTo(plain.notes());
    assertThat(variant.publications()).isEmpty();
    assertThat(variant.requests()).isEmpty();
    assertThat(variant.faults())
        .hasSize(30)
        .extracting(Fault::kind)
        .containsOnly(FaultKind.CRASH, FaultKind.PAUSE);
  }

  @Test
  void wipesPublishersAndLimitsTheOtherCaches() {
    Scenario scenario =
        loadScenario(TINY.with(Parameter.CACHE_BYTES, 500).with(Parameter.WIPE_PUBLISHERS_DAY, 4));
    Set<Integer> publishers =
        scenario.publications().stream().map(Publication::publisher).collect(Collectors.toSet());
    assertThat(scenario.faults())
        .allMatch(
            fault ->
                fault.kind() == FaultKind.DISK_WIPE && fault.timeMicros() == 4 * Micros.PER_DAY)
        .extracting(Fault::device)
        .containsExactlyInAnyOrderElementsOf(publishers);
    assertThat(
            IntStream.range(0, 24)
                .filter(device -> scenario.devices().get(device).cacheBytes().isEmpty()))
        .containsExactlyInAnyOrderElementsOf(publishers);
  }

  @Test
  void clinicPhonesAreAlwaysInRangeOfEachOther() {
    Scenario scenario = loadScenario(TINY.with(Parameter.CLINIC_PHONES, 3));
    assertThat(scenario.contacts())
        .filteredOn(contact -> contact.deviceB() >= 24)
        .hasSize(3)
        .allMatch(
            contact ->
                contact.startMicros() == 0
                    && contact.endMicros() >= 7 * Micros.PER_DAY - Micros.PER_SECOND);
  }

  @Test
  void householdsOnlyAddContactsThatLastEachNight() {
    List<Contact> control = loadScenario(TINY).contacts();
    List<Contact> contacts = loadScenario(TINY.with(Parameter.HOUSEHOLD_PERCENT, 100)).contacts();
    assertThat(contacts)
        .filteredOn(contact -> !control.contains(contact))
        .hasSizeGreaterThan(7 * 8)
        .allMatch(contact -> contact.endMicros() - contact.startMicros() > 5 * Micros.PER_HOUR);
  }

  @Test
  void hamletIsReachedOnlyByShortContactsAtNight() {
    Scenario scenario = loadScenario(TINY.with(Parameter.HAMLET_SIZE, 5));
    assertThat(
            scenario.contacts().stream()
                .filter(contact -> contact.deviceA() < 24 && contact.deviceB() >= 24))
        .hasSizeBetween(1, 7)
        .allSatisfy(
            contact -> {
              assertThat(contact.endMicros() - contact.startMicros())
                  .isEqualTo(30 * Micros.PER_SECOND);
              assertThat((contact.startMicros() / Micros.PER_HOUR + 3) % 24).isLessThan(9);
            });
    assertThat(scenario.notes()).anyMatch(note -> note.sender() >= 24);
  }

  @Test
  void courierServesAnotherClinicAfterTheHabitChange() {
    Recipe recipe = WARD.with(Parameter.HABIT_CHANGE_DAY, 7);
    List<Village> villages = Population.fromRecipe(recipe).villages;
    int courier = villages.get(0).courier();
    Map<Integer, List<Long>> daysByPeer =
        loadScenario(recipe).contacts().stream()
            .filter(contact -> contact.deviceA() == courier || contact.deviceB() == courier)
            .collect(
                Collectors.groupingBy(
                    contact -> contact.getPeer(courier),
                    Collectors.mapping(
                        contact -> contact.startMicros() / Micros.PER_DAY, Collectors.toList())));
    assertThat(daysByPeer.get(villages.get(0).clinic())).isNotEmpty().allMatch(day -> day < 7);
    assertThat(daysByPeer.get(villages.get(5).clinic())).isNotEmpty().allMatch(day -> day >= 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1_000})
  void releasesAVideoAtAMarketOfAnySize(int marketSize) {
    Scenario scenario =
        loadScenario(Recipe.of(Preset.MARKET, 1).with(Parameter.MARKET_SIZE, marketSize));
    assertThat(scenario.gatherings().get(0).attendances()).hasSize(marketSize);
    assertThat(scenario.requests())
        .filteredOn(request -> request.fileId().equals("video-release"))
        .hasSize((marketSize - 1) * 4 / 5);
  }

  @ParameterizedTest
  @CsvSource({"DEVICES,3", "DAYS,0", "DAYS,week", "WARMUP_DAYS,7", "TITLES,5000", "MOBILITY,levy"})
  void rejectsInvalidParameters(Parameter parameter, String value) {
    assertThatThrownBy(() -> ScenarioGenerator.generate(TINY.with(parameter, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(parameter.toString(), value);
  }

  private static Scenario loadScenario(Recipe recipe) {
    return ScenarioGenerator.generate(recipe).load();
  }
}
