package org.vikela.node.program;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DirectoryLock;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.KeyFile;

/**
 * An open, locked programme directory. Each change is validated whole before anything is written.
 */
public final class ProgramDirectory implements Closeable {
  private static final String KEY_FILE = "program.key";

  /** Each directory costs five syncs, which a disk serves concurrently. */
  private static final int WRITER_THREAD_COUNT = 16;

  /** Device ids name directories, so they are limited to what every file system accepts. */
  private static final Pattern DEVICE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  /** A new handset's roster entry, and the data directory that is to be moved to the handset. */
  public record Handset(Member member, DataDirectory dataDirectory) {}

  private final Path directory;
  private final DirectoryLock lock;

  private ProgramDirectory(Path directory) throws IOException {
    this.directory = directory;
    lock = DirectoryLock.acquire(directory);
  }

  /** Creates a programme with a new key, and enrols {@code enrolments}. */
  public static List<Handset> createProgram(Path directory, List<Enrolment> enrolments)
      throws IOException {
    requireValidIds(enrolments);
    DurableFiles.createDirectories(directory);
    try (ProgramDirectory program = new ProgramDirectory(directory)) {
      if (Files.exists(directory.resolve(KEY_FILE)) || Files.exists(getRosterFile(directory))) {
        throw new IllegalArgumentException(
            directory + " already holds a programme; add devices with 'vikela program enroll'");
      }
      byte[] seed = KeyFile.generateSeed();
      KeyFile.writeSeed(directory.resolve(KEY_FILE), seed);
      program.saveRoster(new ProgramAuthority(new PrivateKeys(seed)));
      return program.enrollDevices(enrolments);
    }
  }

  public static ProgramDirectory open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(KEY_FILE))) {
      throw new IllegalArgumentException(
          directory + " has no " + KEY_FILE + "; create a programme with 'vikela program init'");
    }
    return new ProgramDirectory(directory);
  }

  public static Path getRosterFile(Path directory) {
    return directory.resolve(DataDirectory.ROSTER_FILE);
  }

  public Roster readRoster() throws IOException {
    return DataDirectory.readRoster(getRosterFile(directory));
  }

  public List<Handset> enrollDevices(List<Enrolment> enrolments) throws IOException {
    return issueHandsets(enrolments, ProgramAuthority::enroll);
  }

  /** Gives each enrolled or revoked device id to a new handset, which ends the old one's keys. */
  public List<Handset> replaceDevices(List<Enrolment> enrolments) throws IOException {
    return issueHandsets(enrolments, ProgramAuthority::replace);
  }

  public List<Member> revokeDevices(List<String> deviceIds) throws IOException {
    ProgramAuthority authority = loadAuthority();
    List<Member> members = deviceIds.stream().map(authority::revoke).toList();
    saveRoster(authority);
    return members;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Throws an {@link IllegalArgumentException} unless {@code deviceId} can name a directory. */
  public static void requireValidId(String deviceId) {
    if (!DEVICE_ID.matcher(deviceId).matches()) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' must start with a letter or digit and have only A-Z, a-z, 0-9, '.', '_' and '-'");
    }
  }

  private List<Handset> issueHandsets(List<Enrolment> enrolments, RosterChange change)
      throws IOException {
    requireValidIds(enrolments);
    ProgramAuthority authority = loadAuthority();
    Map<Handset, byte[]> seeds = new LinkedHashMap<>();
    for (Enrolment enrolment : enrolments) {
      byte[] seed = KeyFile.generateSeed();
      Member member = change.apply(authority, enrolment, new PrivateKeys(seed).getPublicKeys());
      seeds.put(new Handset(member, selectDataDirectory(member)), seed);
    }
    // The roster comes first, so that no handset holds a version that a crash lets another reuse.
    saveRoster(authority);
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_THREAD_COUNT);
    try {
      CompletableFuture.allOf(
              seeds.entrySet().stream()
                  .map(
                      entry ->
                          CompletableFuture.runAsync(
                              () -> writeHandset(entry.getKey(), entry.getValue()), executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } finally {
      executor.shutdown();
    }
    return List.copyOf(seeds.keySet());
  }

  private void writeHandset(Handset handset, byte[] seed) {
    try {
      handset
          .dataDirectory()
          .writeEnrolment(handset.member().enrolment().deviceId(), seed, getRosterFile(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DataDirectory selectDataDirectory(Member member) throws IOException {
    String suffix = member.generation() == 0 ? "" : "@" + (member.generation() + 1);
    Path path = directory.resolve("devices").resolve(member.enrolment().deviceId() + suffix);
    if (Files.exists(path)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    return new DataDirectory(path);
  }

  private static void requireValidIds(List<Enrolment> enrolments) {
    Set<String> deviceIds = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Enrolment enrolment : enrolments) {
      requireValidId(enrolment.deviceId());
      if (!deviceIds.add(enrolment.deviceId())) {
        throw new IllegalArgumentException(
            "device_id '" + enrolment.deviceId() + "' is given twice");
      }
    }
  }

  private ProgramAuthority loadAuthority() throws IOException {
    return new ProgramAuthority(KeyFile.readKeys(directory.resolve(KEY_FILE)), readRoster());
  }

  private void saveRoster(ProgramAuthority authority) throws IOException {
    DurableFiles.writeAtomically(getRosterFile(directory), authority.encodeRoster());
  }

  private interface RosterChange {
    Member apply(ProgramAuthority authority, Enrolment enrolment, PublicKeys keys);
  }
}
