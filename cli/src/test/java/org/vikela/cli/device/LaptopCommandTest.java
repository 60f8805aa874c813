package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DataDirectory;

/** Headquarters, and a team's laptop for the district Siaya, in which juma works. */
class LaptopCommandTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @TempDir Path scratch;
  private Path headquarters;
  private Path team;
  private Path clinicDirectory;

  @BeforeEach
  void delegateDistrict() {
    headquarters = program.getDirectory();
    team = scratch.resolve("team");
    clinicDirectory = program.getDataDirectory("clinic").path();
    runProgram(0, "edit", headquarters, "juma", "--district", "Siaya");
    runProgram(0, "laptop", "add", headquarters, "team", "--district", "SIAYA", "--to", team);
  }

  @Test
  void workerOfTheTeamReachesTheClinicUntilHerEnrolmentIsVoid() throws IOException {
    TestNode clinic = program.startNode("clinic");
    runProgram(0, "enroll", team, "mercy", "--village", "Kisian");
    Files.move(team.resolve("devices/mercy"), program.getDataDirectory("mercy").path());

    program.startNode("mercy", clinic).deliverNote("clinic", "referral");

    runProgram(0, "laptop", "revoke", headquarters, "team");
    runProgram(0, "push", headquarters, "-d", clinicDirectory);
    assertThat(runProgram(0, "laptop", "list", headquarters, "team"))
        .containsPattern("mercy.*void");
    assertThat(runProgram(0, "status", "--roster", "-d", clinicDirectory))
        .containsPattern("mercy.*revoked");
    runProgram(0, "laptop", "revoke", headquarters, "team", "--keep", "mercy");
    assertThat(runProgram(0, "list", headquarters)).containsPattern("mercy.*Siaya +enrolled");
    runProgram(0, "push", team, "-d", clinicDirectory);
    assertThat(runProgram(2, "revoke", team, "juma")).contains("is revoked");
  }

  @Test
  void pushReportsTheChangesThatARestoreLostAndMergeRecoversThem() throws IOException {
    program.startNode("clinic");
    byte[] backup = Files.readAllBytes(headquarters.resolve("roster.bin"));
    runProgram(0, "edit", headquarters, "amina", "--name", "Pushed");
    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory))
        .doesNotContain("restore");
    runProgram(0, "revoke", headquarters, "juma");
    program.rollBackRoster(backup);
    runProgram(0, "retention", headquarters, "--days", "30");

    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory))
        .contains("before a restore", "lacks too: 1.");
    runProgram(0, "merge", headquarters);

    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory))
        .doesNotContain("restore");
    assertThat(runProgram(0, "status", "--roster", "-d", clinicDirectory))
        .containsPattern("juma.*revoked");
  }

  @Test
  void onlyTheFirstPushFromAnotherMachineMentionsLostChanges() throws IOException {
    program.startNode("clinic");
    Files.delete(ProgramDirectory.getStateFile(headquarters, ".unpushed"));

    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory)).contains("never pushed");

    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory))
        .doesNotContain("never pushed");
  }

  @Test
  void syncOfATeamStaysWithinItsDistrict() throws IOException {
    Path register = scratch.resolve("register.csv");
    Files.writeString(
        register, "device_id,village,district\njoy,Kisian,Siaya\nruth,Kisian,Busia\n");

    assertThat(runProgram(2, "sync", team, "--csv", register, "--revoke-missing=juma,amina"))
        .contains("'amina' is in no district");
    assertThat(runProgram(0, "sync", team, "--csv", register, "--revoke-missing=juma", "--apply"))
        .contains("joy", "juma")
        .doesNotContain("ruth", "amina");
    assertThat(runProgram(2, "edit", team, "amina", "--name", "Other"))
        .contains("only district 'Siaya'");
    assertThat(
            runProgram(
                2,
                "laptop",
                "add",
                team,
                "other",
                "--district",
                "Siaya",
                "--to",
                scratch.resolve("other")))
        .contains("only the programme's key");
  }

  @Test
  void conflictShowsEverywhereUntilItIsResolved() throws IOException {
    program.startNode("clinic");
    runProgram(0, "enroll", team, "chw-7", "--name", "Joy", "--village", "Kisian");
    runProgram(0, "enroll", headquarters, "chw-7", "--name", "Ruth", "--village", "Kisian");

    assertThat(runProgram(0, "merge", headquarters, team)).contains("two workers");
    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory)).contains("two workers");
    assertThat(runProgram(0, "status", "-d", clinicDirectory)).contains("two workers");
    assertThat(runProgram(0, "fleet", "-d", clinicDirectory)).contains("two workers");
    assertThat(runProgram(2, "keep", headquarters, "chw-7")).contains("1: 'Ruth'", "2: 'Joy'");

    runProgram(0, "keep", headquarters, "chw-7", "--number", "2");
    assertThat(runProgram(0, "conflicts", headquarters)).contains("no conflict");
  }

  @Test
  void commandForAnIdOfTwoWorkersChangesOnlyTheChosenOne() throws IOException {
    runProgram(0, "enroll", team, "chw-7", "--name", "Joy", "--village", "Kisian");
    runProgram(0, "enroll", headquarters, "chw-7", "--name", "Ruth", "--village", "Butula");
    runProgram(0, "facility", "create", headquarters, "ward", "amina");
    runProgram(0, "merge", headquarters, team);
    runProgram(0, "merge", team, headquarters);

    for (String command : List.of("revoke", "retire")) {
      assertThat(runProgram(2, command, headquarters, "chw-7")).contains("--number");
    }
    assertThat(runProgram(2, "enroll", headquarters, "chw-7", "--replace")).contains("--number");
    assertThat(runProgram(2, "facility", "add", headquarters, "ward", "chw-7"))
        .contains("--number");
    assertThat(runProgram(2, "keep", headquarters, "chw-7")).contains("2: 'Joy'");
    for (int runCount = 0; runCount < 2; runCount++) {
      assertThat(runProgram(0, "revoke", headquarters, "chw-7", "--number", "2")).contains("'Joy'");
    }
    assertThat(runProgram(2, "keep", headquarters, "chw-7", "--number", "2")).contains("revoked");
    runProgram(0, "revoke", team, "chw-7");

    for (Path laptop : List.of(headquarters, team)) {
      assertThat(DataDirectory.readRoster(ProgramDirectory.getRosterFile(laptop)).getMembers())
          .filteredOn(member -> member.enrolment().deviceId().equals("chw-7") && !member.revoked())
          .map(member -> member.enrolment().name())
          .containsExactly("Ruth");
    }
  }

  @Test
  void retirementReportsTheCodeThatItEnds() {
    runProgram(0, "invite", team, "juma", "--replace");

    assertThat(runProgram(0, "retire", team, "juma")).contains("open code of juma has ended");
  }

  @Test
  void pushOfARevocationThatMissesTheCurrentHandsetFails() throws IOException {
    program.startNode("clinic");
    runProgram(0, "enroll", team, "juma", "--replace");
    runProgram(0, "push", team, "-d", clinicDirectory);
    runProgram(0, "revoke", headquarters, "juma");

    assertThat(runProgram(1, "push", headquarters, "-d", clinicDirectory)).contains("WORKS");

    runProgram(0, "revoke", headquarters, "juma");
    assertThat(runProgram(0, "push", headquarters, "-d", clinicDirectory))
        .doesNotContain("CONFLICTS");
  }

  /** {@code status} and {@code fleet} are commands of their own. */
  private static String runProgram(int expectedStatus, Object... arguments) {
    boolean isOwnCommand = arguments[0].equals("status") || arguments[0].equals("fleet");
    String[] words =
        Stream.concat(isOwnCommand ? Stream.empty() : Stream.of("program"), Stream.of(arguments))
            .map(Object::toString)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = VikelaCommand.createCommandLine().setOut(writer).setErr(writer).execute(words);
    assertThat(status).as("%s", output).isEqualTo(expectedStatus);
    return output.toString();
  }
}
