package org.vikela.cli.device;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.node.program.Register;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that describe devices to enrol. */
final class EnrolmentOptions {
  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Parameters(
      index = "1..*",
      paramLabel = "ID",
      description = "A device's id: its address for notes.")
  private List<String> deviceIds = new ArrayList<>();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name that people see, for a single ID. Default: the ID.")
  private String name = "";

  @Option(
      names = "--village",
      paramLabel = "NAME",
      description =
          "Where the devices usually are; routing uses it. Required once the programme has several villages.")
  private @Nullable String village;

  @Option(
      names = "--district",
      paramLabel = "NAME",
      description = "The district whose laptops may change the devices. Default: this laptop's.")
  private String district = "";

  @Option(
      names = "--publisher",
      paramLabel = "ID",
      description = "Let this one of the devices publish files. Repeatable.")
  private List<String> publisherIds = new ArrayList<>();

  @Option(
      names = "--facility",
      paramLabel = "ID",
      description = "Add the devices to this facility, which is created if it is new.")
  private @Nullable String facilityId;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "A CSV or XLSX file of devices, with " + RegisterReader.COLUMNS_HELP)
  private @Nullable Path csvFile;

  Path getDirectory() {
    return directory;
  }

  /**
   * Returns the devices. One that {@code authority} has enrolled keeps the name and village not
   * given. A pending invitation takes precedence, and also gives its facilities and a new id's
   * right to publish.
   */
  Register readRegister(ProgramAuthority authority, RegisterReader.Mode mode) throws IOException {
    if (!name.isEmpty() && deviceIds.size() != 1) {
      throw new IllegalArgumentException("--name needs exactly one ID, got " + deviceIds.size());
    }
    List<Invitation> invitations = new Invitations(directory, Clock.systemUTC()).readInvitations();
    List<Invitation> pending =
        invitations.stream().filter(invitation -> isPending(invitation, authority, mode)).toList();
    RegisterReader reader = new RegisterReader(authority, pending, mode);
    RegisterReader.Defaults defaults =
        new RegisterReader.Defaults(
            village, district, facilityId == null ? List.of() : List.of(facilityId), publisherIds);
    deviceIds.forEach(deviceId -> reader.addArgument(deviceId, name, defaults));
    if (csvFile != null) {
      reader.addFile(csvFile, defaults);
    }
    Register register = reader.buildRegister();
    for (String publisherId : publisherIds) {
      if (register.enrolments().stream()
          .noneMatch(enrolment -> enrolment.deviceId().equals(publisherId))) {
        throw new IllegalArgumentException(
            "--publisher '" + publisherId + "' is not among the devices to enrol");
      }
    }
    return register.inheritInvitations(pending);
  }

  /** Excludes the expired replacement of a working handset, which {@code sync} does not update. */
  private static boolean isPending(
      Invitation invitation, ProgramAuthority authority, RegisterReader.Mode mode) {
    Member member = authority.findMember(invitation.enrolment().deviceId());
    if (member == null) {
      return true;
    }
    Invitation.State state = invitation.getState(member, Instant.now());
    return mode == RegisterReader.Mode.REPLACE
        && (state == Invitation.State.OPEN
            || (state == Invitation.State.EXPIRED && member.revoked()));
  }
}
