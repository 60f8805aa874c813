package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterFile;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;

/** A programme that is created from a register, and its commands. */
abstract class RegisterFixture {
  static final String REGISTER =
      """
      device_id,name,village,facility,publisher
      grace,Grace,Maseno,ward,yes
      joy,Joy,Maseno,ward,
      amina,Aïssata Koné,Kisian,,no
      """;

  @TempDir Path directory;
  String output = "";

  @BeforeEach
  void createProgram() throws IOException {
    assertThat(runWithRegister("init", REGISTER)).isZero();
  }

  Roster readRoster() throws IOException {
    return RosterFile.decode(readRosterBytes());
  }

  byte[] readRosterBytes() throws IOException {
    return Files.readAllBytes(directory.resolve("roster.bin"));
  }

  List<Invitation> readInvitations() throws IOException {
    return new Invitations(directory, Clock.systemUTC()).readInvitations();
  }

  int runWithRegister(String command, String register, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("workers.csv"), register);
    return runProgram(
        command,
        Stream.concat(Stream.of("--csv", file.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  int runProgram(String command, String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    int status =
        VikelaCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(
                        Stream.of(("program " + command).split(" ")),
                        Stream.concat(Stream.of(directory.toString()), Stream.of(arguments)))
                    .toArray(String[]::new));
    output = text.toString();
    return status;
  }
}
