package org.vikela.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

class ScenarioSourceTest {
  @Test
  void mergesOverlappingAndTouchingContactsOfOnePair() {
    List<Contact> contacts =
        new ArrayList<>(
            List.of(
                new Contact(20, 30, 1, 0),
                new Contact(0, 10, 0, 1, 500),
                new Contact(5, 20, 0, 1),
                new Contact(6, 7, 0, 1),
                new Contact(31, 40, 0, 1),
                new Contact(8, 9, 0, 2),
                new Contact(50, 50, 0, 2)));
    Contact.sortAndMerge(contacts);
    assertThat(contacts)
        .containsExactly(
            new Contact(0, 30, 0, 1, 500), new Contact(8, 9, 0, 2), new Contact(31, 40, 0, 1));
  }

  @Test
  void splitsAPlaceIntoGatheringsAndMergesAttendancesOfOneDevice() {
    List<Gathering> gatherings =
        Gathering.groupAttendances(
            List.of(
                new Attendance(100, 110, 0, "well"),
                new Attendance(0, 10, 0, "well"),
                new Attendance(5, 20, 0, "well"),
                new Attendance(15, 30, 1, "well")));
    assertThat(gatherings)
        .containsExactly(
            new Gathering(
                "well",
                0,
                30,
                List.of(new Attendance(0, 20, 0, "well"), new Attendance(15, 30, 1, "well"))),
            new Gathering("well", 100, 110, List.of(new Attendance(100, 110, 0, "well"))));
  }

  @Test
  void selectsEncountersTransitivelyThroughContactsAndGatherings() {
    List<Contact> connected =
        List.of(new Contact(0, 10, 0, 1), new Contact(5, 20, 1, 2), new Contact(35, 50, 3, 4));
    List<Contact> contacts = new ArrayList<>(connected);
    contacts.add(new Contact(36, 60, 1, 2));
    List<Gathering> gatherings =
        Gathering.groupAttendances(
            List.of(
                new Attendance(15, 30, 2, "well"),
                new Attendance(25, 40, 3, "well"),
                new Attendance(90, 99, 3, "well")));
    ContactGraph slice =
        new ContactGraph(5, contacts, gatherings).selectEncounters(device -> device == 0);
    assertThat(slice.contacts()).isEqualTo(connected);
    assertThat(slice.gatherings()).containsExactly(gatherings.get(0));
  }

  @Test
  void sliceKeepsLocalTrafficWithGlobalRowIndexes() {
    ScenarioSource source =
        ScenarioGenerator.generate(Recipe.of(Preset.TINY, 1).with(Parameter.FAULTS, 50));
    Scenario whole = source.load();
    Scenario even = source.loadSlice(device -> device % 2 == 0);
    assertThat(even.notes())
        .isNotEmpty()
        .isEqualTo(whole.notes().stream().filter(row -> row.sender() % 2 == 0).toList());
    assertThat(even.requests())
        .isNotEmpty()
        .isEqualTo(whole.requests().stream().filter(row -> row.device() % 2 == 0).toList());
    assertThat(even.faults())
        .isNotEmpty()
        .isEqualTo(whole.faults().stream().filter(row -> row.device() % 2 == 0).toList());
    assertThat(even.publications())
        .isEqualTo(whole.publications().stream().filter(row -> row.publisher() % 2 == 0).toList());
    assertThat(even.fileSizes()).hasSize(6).isEqualTo(whole.fileSizes());
  }
}
