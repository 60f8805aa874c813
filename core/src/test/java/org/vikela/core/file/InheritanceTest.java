package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.getInfo;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.testing.TestDevice;

/** A publication or assignment changes only the labels and villages that it states. */
class InheritanceTest {
  private static final String NAME = "chart.pdf";

  private final FileFixture fixture = FileFixture.createWithVillages(10_000);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice otherPublisher = fixture.getDevice(1);
  private final TestFile first = fixture.publishFile(publisher, 100, NAME);

  @BeforeEach
  void assignFirstVersion() {
    assignFile(publisher, first, "Kisian");
    callFiles(publisher, files -> files.labelFile(first.id(), NAME, "Malaria", "sw"));
    copyCatalog(publisher, otherPublisher);
  }

  @Test
  void correctionWithAnotherNameInheritsFromTheWithdrawnTitle() {
    callFiles(publisher, files -> files.withdrawFile(first.id()));
    TestFile corrected = fixture.publishFile(publisher, 100, "review.pdf");

    fixture.publishFile(publisher, corrected, NAME);

    assertVillages(corrected, "Kisian");
  }

  @Test
  void correctionTakesNothingFromAnOlderEndedTitle() {
    TestFile third = publishAfterTwoWithdrawals();

    assertThat(getListing(publisher, third).assignedTo().villages()).doesNotContain("Kisian");
    assertThat(getListing(publisher, third).course()).isNotEqualTo("Malaria");
  }

  @Test
  void correctionInheritsFromTheLastOfEndedTitlesThatDiffer() {
    assertThat(getListing(publisher, publishAfterTwoWithdrawals()).course())
        .as("course of the third version")
        .isEqualTo("Fever");
  }

  @Test
  void correctionInheritsFromTheLastVersionAfterRebootsAndAnotherPublishersWithdrawal() {
    callFiles(publisher, files -> files.withdrawFile(first.id()));
    publisher.boot();
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    assignFile(publisher, second, "Luanda");
    copyCatalog(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.withdrawFile(second.id()));
    copyCatalog(otherPublisher, publisher);
    publisher.boot();

    assertVillages(fixture.publishFile(publisher, 100, NAME), "Luanda");
  }

  @Test
  void correctionInheritsFromTheLastVersionIfItsPredecessorWasWithdrawnLater() {
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    assignFile(publisher, second, "Luanda");
    callFiles(publisher, files -> files.withdrawFile(second.id()));
    callFiles(publisher, files -> files.withdrawFile(first.id()));

    assertVillages(fixture.publishFile(publisher, 100, NAME), "Luanda");
  }

  @Test
  void correctionInheritsFromAReinstatedVersion() {
    TestFile third = publishAfterTwoWithdrawals();
    callFiles(publisher, files -> files.withdrawFile(third.id()));
    fixture.reinstateFile(publisher, first, NAME, null);
    callFiles(publisher, files -> files.withdrawFile(first.id()));

    assertVillages(fixture.publishFile(publisher, 100, NAME), "Kisian");
  }

  @Test
  void correctionInheritsFromTheWithdrawnTitleOfItsName() {
    callFiles(publisher, files -> files.withdrawFile(first.id()));

    TestFile corrected = fixture.publishFile(publisher, 100, NAME);

    assertVillages(corrected, "Kisian");
    assertThat(getListing(publisher, corrected).course()).isEqualTo("Malaria");
    assertThat(getListing(publisher, first).withdrawal()).isNotNull();
  }

  @Test
  void newVersionTakesAConcurrentChangeOfTheAssignment() {
    assignFile(otherPublisher, first, "Luanda");

    assertVillages(fixture.publishFile(publisher, 100, NAME), "Luanda");
  }

  @Test
  void concurrentAssignmentsMergeWhateverTheirCountsUntilOneSupersedesBoth() {
    assignFile(publisher, first, "Kisian", "Maseno");
    publisher.boot();
    assignFile(publisher, first, "Maseno");
    assignFile(otherPublisher, first, "Luanda");
    assertVillages(first, "Maseno", "Luanda");

    assignFile(otherPublisher, first, "Kisian");
    assertVillages(first, "Kisian");
  }

  @Test
  void liveContentThatBecomesAnotherNamesVersionKeepsItsOwnVillages() {
    assignFile(publisher, fixture.publishFile(publisher, 100, "Luanda/chart.pdf"), "Luanda");

    fixture.publishFile(publisher, first, "Luanda/chart.pdf");

    assertVillages(first, "Kisian", "Luanda");
  }

  @Test
  void removedVillageReturnsWithNeitherANewVersionNorARollback() {
    assignFile(publisher, fixture.publishFile(publisher, 100, NAME), "Luanda");

    assertVillages(fixture.publishFile(publisher, 100, NAME), "Luanda");
    assertVillages(fixture.publishFile(publisher, first, NAME), "Luanda");
  }

  @Test
  void laterChangesOfAPredecessorLeaveItsSuccessorsVillages() {
    fixture.publishFile(publisher, first, "copy.pdf");
    TestFile second = fixture.publishFile(publisher, 100, NAME);

    assignFile(publisher, first, "Luanda");
    callFiles(publisher, files -> files.withdrawFile(first.id()));

    assertVillages(second, "Kisian");
  }

  @Test
  void correctionInheritsFromTheWithdrawnTitleThatItReplaces() {
    callFiles(publisher, files -> files.withdrawFile(first.id()));

    TestFile corrected = fixture.reinstateFile(publisher, fixture.createFile(100), NAME, first);

    assertVillages(corrected, "Kisian");
    assertThat(getListing(publisher, corrected).course()).isEqualTo("Malaria");
    assertThat(getListing(publisher, first).withdrawal()).isNotNull();
  }

  @Test
  void republicationKeepsTheLabelsOfItsOwnName() {
    fixture.publishFile(publisher, first, "copy.pdf");
    callFiles(publisher, files -> files.labelFile(first.id(), "copy.pdf", "Hygiene", "en"));

    fixture.publishFile(publisher, first, NAME);

    assertThat(publisher.read(services -> services.files().listFiles()).stream())
        .extracting("listing.name", "listing.course")
        .containsOnly(tuple(NAME, "Malaria"), tuple("copy.pdf", "Hygiene"));
  }

  private TestFile publishAfterTwoWithdrawals() {
    callFiles(publisher, files -> files.withdrawFile(first.id()));
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    assignFile(publisher, second, "Luanda");
    callFiles(publisher, files -> files.labelFile(second.id(), NAME, "Fever", "sw"));
    callFiles(publisher, files -> files.withdrawFile(second.id()));
    return fixture.publishFile(publisher, 100, NAME);
  }

  private void assertVillages(TestFile file, String... expectedVillages) {
    copyCatalog(publisher, otherPublisher);
    copyCatalog(otherPublisher, publisher);
    for (TestDevice device : List.of(publisher, otherPublisher)) {
      assertThat(getListing(device, file).assignedTo().villages()).containsOnly(expectedVillages);
    }
  }

  private static void assignFile(TestDevice device, TestFile file, String... villages) {
    callFiles(device, files -> files.assignFile(file.id(), Audience.ofVillages(List.of(villages))));
  }

  private static FileInfo.Listing getListing(TestDevice device, TestFile file) {
    return Objects.requireNonNull(getInfo(device, file).listing());
  }
}
