package org.vikela.node.program;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterMerger;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.store.Backup;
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

  /** What an enrolment team's laptop has instead of {@link #KEY_FILE}. */
  static final String DELEGATED_KEY_FILE = "laptop.key";

  /** A new handset's roster entry, and the data directory that is to be moved to the handset. */
  public record Handset(Member member, DataDirectory dataDirectory) {}

  private final Path directory;
  private final DirectoryLock lock;
  private final HandsetStaging staging;

  /** The roster of the file, which only the holder of the lock changes. Null until needed. */
  private @Nullable Roster roster;

  private ProgramDirectory(Path directory) throws IOException {
    this.directory = directory;
    staging = new HandsetStaging(directory);
    lock = DirectoryLock.acquireWhenFree(directory);
    try {
      staging.resolveDirectories();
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
    try (ProgramDirectory program = new ProgramDirectory(directory)) {
      boolean hasKey = hasKey(directory);
      if (Files.exists(getRosterFile(directory)) ? program.readRoster().getVersion() > 0 : hasKey) {
        throw new IllegalArgumentException(
            directory + " already holds a programme; add devices with 'vikela program enroll'");
      }
      if (!hasKey) {
        byte[] seed = KeyFile.generateSeed();
        new ProgramRosterFile(directory)
            .saveRoster(new ProgramAuthority(new PrivateKeys(seed)).encodeRoster());
        program.roster = null;
        KeyFile.writeSeed(directory.resolve(KEY_FILE), seed);
      }
      ProgramAuthority authority = program.loadAuthority();
      return program.enrollDevices(
          hasKey ? authority : authority.useConsecutiveIndexes(), enrolments, memberIdsByFacility);
    }
  }

  public static ProgramDirectory open(Path directory) throws IOException {
    if (!hasKey(directory)) {
      throw new IllegalArgumentException(
          directory + " has no " + KEY_FILE + "; create a programme with 'vikela program init'");
    }
    return new ProgramDirectory(directory);
  }

  public static boolean hasKey(Path directory) {
    return Files.exists(getKeyFile(directory));
  }

  /** Returns the programme's key, or else a delegated one if there is that. */
  static Path getKeyFile(Path directory) {
    Path delegated = directory.resolve(DELEGATED_KEY_FILE);
    Path own = directory.resolve(KEY_FILE);
    return Files.exists(delegated) && !Files.exists(own) ? delegated : own;
  }

  static PrivateKeys readSignerKeys(Path directory) throws IOException {
    return KeyFile.readKeys(getKeyFile(directory));
  }

  public static PrivateKeys readProgramKeys(Path directory) throws IOException {
    if (getKeyFile(directory).endsWith(DELEGATED_KEY_FILE)) {
      throw new IllegalArgumentException(
          directory + " has a delegated key; this needs " + KEY_FILE + ", which headquarters has");
    }
    return readSignerKeys(directory);
  }

  /**
   * Returns a file of this user for the key of {@code directory}, which no restore of it affects.
   */
  public static Path getStateFile(Path directory, String suffix) throws IOException {
    byte[] signingKey = readSignerKeys(directory).getPublicKeys().signingKey();
    return UserDirectories.getStateDirectory()
        .resolve("rosters")
        .resolve(HexFormat.of().formatHex(signingKey) + suffix);
  }

  public static Path getRosterFile(Path directory) {
    return directory.resolve(DataDirectory.ROSTER_FILE);
  }

  static Path getDevicesDirectory(Path directory) {
    return directory.resolve("devices");
  }

  Path getPath() {
    return directory;
  }

  /** Copies all but the handsets' directories to the new directory {@code target}. */
  public void writeBackup(Path target) throws IOException {
    readRoster();
    Backup.copyFlatDirectory(directory, target);
  }

  public Roster readRoster() throws IOException {
    if (roster == null) {
      roster = DataDirectory.readRoster(getRosterFile(directory));
    }
    return roster;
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
   * follow it first, so that no code can undo it after a crash.
   */
  public <T> T changeRoster(Function<ProgramAuthority, T> change) throws IOException {
    ProgramAuthority authority = loadAuthority();
    T result = change.apply(authority);
    updateRecords(new InvitationUpdater(readRoster(), authority)::updateRecord);
    saveRoster(authority, authority.encodeRoster());
    return result;
  }

  /**
   * Applies {@code merge}, which returns a count of new entries, and signs the repairs that need no
   * person. Returns whether the roster has changed.
   */
  public boolean mergeRoster(ToIntFunction<RosterMerger> merge, Consumer<String> eventLog)
      throws IOException {
    ProgramAuthority authority = loadAuthority();
    int previousCount = authority.getMerger().getEntryCount();
    int mergedCount = merge.applyAsInt(authority.getMerger());
    List<String> revokedIds = new ArrayList<>();
    List<String> facilityIds = authority.getMerger().repairRoster(revokedIds::add);
    if (authority.getMerger().getEntryCount() == previousCount) {
      return false;
    }
    updateRecords(new InvitationUpdater(readRoster(), authority)::updateRecord);
    writeRoster(authority, authority.encodeRoster());
    if (mergedCount > 0) {
      eventLog.accept(
          "Changes from other laptops that %s now has: %d. Back it up."
              .formatted(getRosterFile(directory), mergedCount));
    }
    for (String id : revokedIds) {
      String advice =
          authority.getMember(id).generation() > 0
              ? "It replaced an earlier phone, as a thief's would. Run 'vikela program invite --replace' for the worker."
              : "Only if the worker has that phone, run 'vikela program laptop revoke' with '--keep %s'. Otherwise run 'vikela program invite --replace'."
                  .formatted(id);
      eventLog.accept(
          "Warning: revoked the phone of '%s', whose enrolment by a revoked laptop is void. %s"
              .formatted(id, advice));
    }
    facilityIds.forEach(id -> eventLog.accept("Signed a new key for facility " + id + "."));
    return true;
  }

  /** As {@link #mergeRoster}, for the {@link UnpushedEntries}. */
  public boolean mergeUnpushedEntries(Consumer<String> eventLog) throws IOException {
    List<RosterEntry> entries = new UnpushedEntries(directory).readEntries();
    return mergeRoster(merger -> merger.mergeEntries(entries), eventLog);
  }

  /**
   * Adds the invitations in {@code rosterFile} if it is of this key. It confirms no code. Returns
   * whether any was new.
   */
  public boolean mergeInvitations(Path rosterFile, Consumer<String> eventLog) throws IOException {
    InvitationStore store = new InvitationStore(directory);
    byte[] trailer = ProgramRosterFile.readTrailer(rosterFile);
    InvitationSet earlier =
        new Release050Invitations(directory).decryptTrailer(trailer, store.getCipher());
    InvitationSet other =
        earlier != null ? earlier : InvitationSet.decrypt(trailer, store.getCipher());
    return mergeInvitations(store, other == null ? InvitationSet.EMPTY : other, false, eventLog);
  }

  /** Adds {@code other} to {@code store}, and applies the roster's edits that its codes lack. */
  boolean mergeInvitations(
      InvitationStore store, InvitationSet other, boolean isConfirmed, Consumer<String> eventLog)
      throws IOException {
    boolean changed = !store.getSet().mergeWith(other).equals(store.getSet());
    store.mergeSet(
        other, isConfirmed, new InvitationUpdater(readRoster(), loadAuthority())::updateRecord);
    if (changed) {
      eventLog.accept(Invitations.MERGE_NOTICE);
    }
    return changed;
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
    saveRoster(authority, authority.encodeRoster());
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
    updateRecords(record -> record.applyEdit(record.invitation(), edit.apply(record.invitation())));
  }

  private void updateRecords(UnaryOperator<InvitationRecord> edit) throws IOException {
    InvitationStore store = new InvitationStore(directory);
    store.saveSet(store.getSet().updateRecords(edit));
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
    // A programme that may have handsets of release 0.5.0 gets directories which that can run.
    Roster known = authority.getRoster();
    boolean readsCompressedNotes =
        known.findFirstMember(
                member ->
                    member.isActiveDevice()
                        && !known.getSignedEntry(member).getKeys().readsCompressedNotes())
            == null;
    for (Enrolment enrolment : enrolments) {
      byte[] seed = KeyFile.generateSeed();
      PublicKeys keys =
          new PrivateKeys(seed).getPublicKeys().withReadsCompressedNotes(readsCompressedNotes);
      Member member = change.apply(authority, enrolment, keys);
      String name =
          enrolment.deviceId() + (member.generation() == 0 ? "" : "@" + (member.generation() + 1));
      Path path = getDevicesDirectory(directory).resolve(name);
      if (Files.exists(path)) {
        throw new FileAlreadyExistsException(path.toString());
      }
      handsets.add(new Handset(member, new DataDirectory(path)));
      items.add(new HandsetStaging.Item(name, enrolment.deviceId(), seed, readsCompressedNotes));
    }
    joinFacilities(authority, memberIdsByFacility);
    byte[] encoded = authority.encodeRoster();
    try {
      staging.writeDirectories(items, encoded);
      saveRoster(authority, encoded);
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
            new Invitations(directory, Clock.systemUTC()).listOpenInvitations(readRoster()));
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
    return new ProgramAuthority(readSignerKeys(directory), readRoster())
        .setWallClock(System::currentTimeMillis);
  }

  /** {@code encoded} is the roster of {@code authority}, which must sign nothing afterwards. */
  void saveRoster(ProgramAuthority authority, byte[] encoded) throws IOException {
    Roster previous = readRoster();
    writeRoster(authority, encoded);
    if (readRoster().listFacilities().size() > previous.listFacilities().size()) {
      Predicate<String> isCreated =
          id -> previous.findMember(id) == null && authority.findMember(id) != null;
      InvitationBinder binder = new InvitationBinder(readRoster());
      updateRecords(record -> binder.bindFacilities(record.setFacilitiesNew(isCreated, false)));
    }
  }

  /** As {@link #saveRoster}, but no invitation accepts a facility that the roster gains. */
  private void writeRoster(ProgramAuthority authority, byte[] encoded) throws IOException {
    int previousCount = readRoster().getLog().getEntryCount();
    roster = null;
    new ProgramRosterFile(directory).saveRoster(encoded);
    roster = authority.getRosterView();
    new UnpushedEntries(directory).addEntries(roster.getLog(), previousCount);
  }

  private interface RosterChange {
    Member apply(ProgramAuthority authority, Enrolment enrolment, PublicKeys keys);
  }
}
