package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.VikelaCommand;
import org.vikela.node.testing.TestProgram;

/** A team's enrolments reach headquarters after it has revoked the team's laptop. */
class LateEnrolmentTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void mergeNamesThePhoneThatItRevokesAndKeepRestoresIt(@TempDir Path scratch) throws IOException {
    Path headquarters = program.getDirectory();
    Path team = scratch.resolve("team");
    Path copy = scratch.resolve("copy");
    createLaptops(team, copy);
    runProgram("enroll", team, "mercy", "joy", "--village", "Sega");
    runProgram("merge", copy, team);
    runProgram("edit", copy, "mercy", "--name", "Mercy Otieno");
    runProgram("laptop", "revoke", headquarters, "team");

    assertThat(runProgram("merge", headquarters, copy))
        .contains(
            "revoked the phone of 'mercy'", "has that phone", "--keep mercy", "invite --replace")
        .doesNotContain("'joy'");
    assertThat(runProgram("laptop", "revoke", headquarters, "team", "--keep", "mercy,joy"))
        .contains("Handset 1 of 'mercy' is now enrolled", "Handset 1 of 'joy' is now enrolled")
        .doesNotContain("stays stopped");
    assertThat(runProgram("list", headquarters))
        .containsPattern("mercy.*enrolled")
        .containsPattern("joy.*enrolled");
  }

  @Test
  void mergeAdvisesNoKeepForAReplacementAndKeepNamesIt(@TempDir Path scratch) throws IOException {
    Path headquarters = program.getDirectory();
    Path team = scratch.resolve("team");
    Path copy = scratch.resolve("copy");
    runProgram("enroll", headquarters, "grace", "--village", "Sega", "--district", "Siaya");
    createLaptops(team, copy);
    runProgram("enroll", team, "grace", "--replace");
    runProgram("merge", copy, team);
    runProgram("countersign", copy);
    runProgram("laptop", "revoke", headquarters, "team");

    assertThat(runProgram("merge", headquarters, copy))
        .contains("revoked the phone of 'grace'", "replaced an earlier phone", "invite --replace")
        .doesNotContain("--keep");
    assertThat(runProgram("laptop", "revoke", headquarters, "team", "--keep", "grace"))
        .contains("Handset 2 of 'grace' is now enrolled", "vikela program revoke");
  }

  private void createLaptops(Path team, Path copy) throws IOException {
    Path headquarters = program.getDirectory();
    runProgram("laptop", "add", headquarters, "team", "--district", "Siaya", "--to", team);
    Files.createDirectory(copy);
    for (String name : new String[] {"program.key", "roster.bin"}) {
      Files.copy(headquarters.resolve(name), copy.resolve(name));
    }
  }

  private static String runProgram(Object... arguments) {
    String[] words =
        Stream.concat(Stream.of("program"), Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status = VikelaCommand.createCommandLine().setOut(writer).setErr(writer).execute(words);
    assertThat(status).as("%s", output).isZero();
    return output.toString();
  }
}
