package org.vikela.node.program;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.KeyFile;

/**
 * An open, locked programme directory; opening waits for the lock. Each change takes effect whole
 * or not at all.
 */
public final class ProgramDirectory implements Closeable {
  static final String KEY_FILE = "program.key";

  /** A new handset's roster entry, and the data directory that is to be moved to the handset. */
  public record Handset(Member member, DataDirectory dataDirectory) {}

  private final Path directory;
  private final DirectoryLock lock;
  private final HandsetStaging staging;

  private ProgramDirectory(Path directory, boolean requiresLatestRoster) throws IOException {
    this.directory = directory;
    staging = new HandsetStaging(directory);
    new RosterStamp(directory).markUnopenedDirectory();
    lock = DirectoryLock.acquireWhenFree(directory);
    try {
      staging.resolveDirectories();
      if (requiresLatestRoster) {
        new RosterCopy(directory).requireLatestRoster();
      }
    } catch (IOException | IllegalArgumentException e) {
      lock.close();
      throw e;
    }
  }

  /** Creates a programme, or continues an empty one, and enrols {@code enrolments}. */
  public static List<Handset> createProgram(Path directory, List<Enrolment> enrolments)
      throws IOException {
    return createProgram(directory, enrolments, Map.of());
  }

  /** Creates a programme; see {@link #enrollDevices(List, Map)}. */
  public static List<Handset> createProgram(
      Path directory, List<Enrolment> enrolments, Map<String, List<String>> memberIdsByFacility)
      throws IOException {
    requireValidIds(enrolments);
    DurableFiles.createDirectories(directory);
    try (ProgramDirectory program = new ProgramDirectory(directory, true)) {
      boolean hasKey = hasProgramKey(directory);
      if (Files.exists(getRosterFile(directory)) ? program.readRoster().getVersion() > 0 : hasKey) {
        throw new IllegalArgumentException(
            directory + " already holds a programme; add devices with 'vikela program enroll'");
      }
      if (!hasKey) {
        byte[] seed = KeyFile.generateSeed();
        program.saveRoster(new ProgramAuthority(new PrivateKeys(seed)).encodeRoster());
        KeyFile.writeSeed(directory.resolve(KEY_FILE), seed);
      }
      return program.enrollDevices(enrolments, memberIdsByFacility);
    }
  }

  public static ProgramDirectory open(Path directory) throws IOException {
    if (!hasProgramKey(directory)) {
      throw new IllegalArgumentException(
          directory + " has no " + KEY_FILE + "; create a programme with 'vikela program init'");
    }
    return new ProgramDirectory(directory, true);
  }

  /** Opens a programme whose roster may be outdated, so the caller must sign no entry. */
  static ProgramDirectory openUnchecked(Path directory) throws IOException {
    return new ProgramDirectory(directory, false);
  }

  static boolean hasProgramKey(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  public static PrivateKeys readProgramKeys(Path directory) throws IOException {
    return KeyFile.readKeys(directory.resolve(KEY_FILE));
  }

  public static Path getRosterFile(Path directory) {
    return directory.resolve(DataDirectory.ROSTER_FILE);
  }

  static Path getDevicesDirectory(Path directory) {
    return directory.resolve("devices");
  }

  public Roster readRoster() throws IOException {
    return DataDirectory.readRoster(getRosterFile(directory));
  }

  public List<Handset> enrollDevices(List<Enrolment> enrolments) throws IOException {
    return enrollDevices(enrolments, Map.of());
  }

  /** Enrols devices and adds them to facilities, which are created if they do not exist. */
  public List<Handset> enrollDevices(
      List<Enrolment> enrolments, Map<String, List<String>> memberIdsByFacility)
      throws IOException {
    return enrollDevices(loadAuthority(), enrolments, memberIdsByFacility);
  }

  /**
   * As {@link #enrollDevices(List, Map)}, in one write with the unsaved changes of {@code
   * authority}.
   */
  List<Handset> enrollDevices(
      ProgramAuthority authority,
      List<Enrolment> enrolments,
      Map<String, List<String>> memberIdsByFacility)
      throws IOException {
    return issueHandsets(authority, enrolments, memberIdsByFacility, ProgramAuthority::enroll);
  }

  /** Gives each enrolled or revoked device id to a new handset, which ends the old one's keys. */
  public List<Handset> replaceDevices(
      List<Enrolment> enrolments, Map<String, List<String>> memberIdsByFacility)
      throws IOException {
    return issueHandsets(
        loadAuthority(), enrolments, memberIdsByFacility, ProgramAuthority::replace);
  }

  /** Also ends the invitations of ids that were already revoked, which get no new roster entry. */
  public List<Member> revokeDevices(List<String> deviceIds) throws IOException {
    return withdrawDevices(deviceIds, ProgramAuthority::revoke);
  }

  /** As {@link #revokeDevices}, for handsets that were returned. */
  public List<Member> retireDevices(List<String> deviceIds) throws IOException {
    return withdrawDevices(deviceIds, ProgramAuthority::retire);
  }

  private List<Member> withdrawDevices(
      List<String> deviceIds, BiFunction<ProgramAuthority, String, Member> change)
      throws IOException {
    List<Member> revoked =
        changeRoster(
            authority -> deviceIds.stream().map(id -> change.apply(authority, id)).toList());
    updateInvitations(
        invitation ->
            deviceIds.contains(invitation.enrolment().deviceId())
                ? invitation.markRevoked()
                : invitation);
    return revoked;
  }

  /**
   * Applies {@code change}, saves the roster unless it throws, and returns its result. Invitations
   * first lose the memberships that it ends, so that no code can undo it after a crash.
   */
  public <T> T changeRoster(Function<ProgramAuthority, T> change) throws IOException {
    ProgramAuthority authority = loadAuthority();
    T result = change.apply(authority);
    Roster previous = readRoster();
    updateInvitations(
        invitation ->
            invitation.retainFacilities(
                id ->
                    !Facilities.endsMembership(
                        previous, authority, id, invitation.enrolment().deviceId())));
    saveRoster(authority.encodeRoster());
    return result;
  }

  /** Renames a village in the invitations and then the roster, so a crash leaves it repeatable. */
  public void renameVillage(String formerName, String name) throws IOException {
    ProgramAuthority authority = loadAuthority();
    authority.renameVillage(authority.getVillageIndex(formerName), name);
    String formerKey = Names.getComparisonKey(formerName);
    updateInvitations(
        invitation ->
            Names.getComparisonKey(invitation.enrolment().village()).equals(formerKey)
                ? invitation.withDetails(
                    invitation.enrolment().withVillage(name), invitation.facilities())
                : invitation);
    saveRoster(authority.encodeRoster());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Throws an {@link IllegalArgumentException} unless {@code deviceId} can name a directory. */
  public static void requireValidId(String deviceId) {
    if (!Names.isValidId(deviceId)) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' must start with a letter or digit and have only A-Z, a-z, 0-9, '.', '_' and '-'");
    }
  }

  void updateInvitations(UnaryOperator<Invitation> edit) throws IOException {
    new InvitationEditor(new Invitations(directory, Clock.systemUTC())).updateInvitations(edit);
  }

  private List<Handset> issueHandsets(
      ProgramAuthority authority,
      List<Enrolment> enrolments,
      Map<String, List<String>> memberIdsByFacility,
      RosterChange change)
      throws IOException {
    requireValidIds(enrolments);
    List<Handset> handsets = new ArrayList<>();
    List<HandsetStaging.Item> items = new ArrayList<>();
    for (Enrolment enrolment : enrolments) {
      byte[] seed = KeyFile.generateSeed();
      Member member = change.apply(authority, enrolment, new PrivateKeys(seed).getPublicKeys());
      String name =
          enrolment.deviceId() + (member.generation() == 0 ? "" : "@" + (member.generation() + 1));
      Path path = getDevicesDirectory(directory).resolve(name);
      if (Files.exists(path)) {
        throw new FileAlreadyExistsException(path.toString());
      }
      handsets.add(new Handset(member, new DataDirectory(path)));
      items.add(new HandsetStaging.Item(name, enrolment.deviceId(), seed));
    }
    joinFacilities(authority, memberIdsByFacility);
    byte[] roster = authority.encodeRoster();
    try {
      staging.writeDirectories(items, roster);
      saveRoster(roster);
    } finally {
      staging.resolveDirectories();
    }
    return handsets;
  }

  /** A new facility is in the village of its earliest invited member, or else of its first one. */
  private void joinFacilities(
      ProgramAuthority authority, Map<String, List<String>> memberIdsByFacility)
      throws IOException {
    Map<String, Enrolment> firstMembers =
        Facilities.findFirstMembers(
            new Invitations(directory, Clock.systemUTC()).listOpenInvitations());
    memberIdsByFacility.forEach(
        (id, memberIds) -> {
          Enrolment first = firstMembers.get(id);
          if (first != null && memberIds.contains(first.deviceId())) {
            first = authority.getMember(first.deviceId()).enrolment();
          }
          Facilities.joinFacility(authority, id, first == null ? null : first.village(), memberIds);
        });
  }

  static void requireValidIds(List<Enrolment> enrolments) {
    Set<String> deviceIds = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Enrolment enrolment : enrolments) {
      requireValidId(enrolment.deviceId());
      if (!deviceIds.add(enrolment.deviceId())) {
        throw new IllegalArgumentException(
            "device_id '" + enrolment.deviceId() + "' is given twice");
      }
    }
  }

  /** Returns a signer that continues the roster. Its changes are not saved. */
  public ProgramAuthority loadAuthority() throws IOException {
    return new ProgramAuthority(readProgramKeys(directory), readRoster())
        .setWallClock(System::currentTimeMillis);
  }

  void saveRoster(byte[] roster) throws IOException {
    new ProgramRosterFile(directory).saveRoster(roster);
  }

  private interface RosterChange {
    Member apply(ProgramAuthority authority, Enrolment enrolment, PublicKeys keys);
  }
}
