package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.port.StorePorts;

/** The layout of one device's directory; docs/storage.md describes each file. */
public record DataDirectory(Path path) {
  public static final String ROSTER_FILE = "roster.bin";

  private static final String DEVICE_ID_FILE = "device.id";
  private static final String KEY_FILE = "device.key";
  private static final String TOKEN_FILE = "api.token";
  private static final String URL_FILE = "api.url";
  private static final int TOKEN_BYTES = 16;

  /** Creates the directory if it is missing, and excludes other processes from it. */
  public DirectoryLock acquireLock() throws IOException {
    DurableFiles.createDirectories(path);
    return DirectoryLock.acquire(path);
  }

  public boolean isEnrolled() {
    return Files.exists(path.resolve(DEVICE_ID_FILE));
  }

  /** Returns whether a device has ever started here, even if its store is gone. */
  public boolean hasRun() {
    return Files.exists(path.resolve(URL_FILE));
  }

  public Path getStoreDirectory() {
    return path.resolve("store");
  }

  public Path getKeyFile() {
    return path.resolve(KEY_FILE);
  }

  /** Opens or creates the store. The caller holds the lock. */
  public SqliteStore openStore(StorePorts ports) {
    return SqliteStore.open(ports, getStoreDirectory());
  }

  /** Opens the store without the lock, and writes nothing to this directory. */
  public ReadOnlyStore openReadOnlyStore(StorePorts ports) throws IOException {
    if (Stream.of(getStoreDirectory(), getKeyFile(), path.resolve(TOKEN_FILE))
        .noneMatch(Files::exists)) {
      throw new IllegalArgumentException(path + " is not a device's data directory");
    }
    return ReadOnlyStore.open(ports, getStoreDirectory());
  }

  /** Erases the closed store atomically, as a wiped disk would. Keys and the token stay. */
  public void deleteStore() throws IOException {
    Path deleted = path.resolve("store.deleted");
    DurableFiles.deleteRecursively(deleted);
    if (Files.exists(getStoreDirectory())) {
      Files.move(getStoreDirectory(), deleted);
      DurableFiles.syncDirectory(path);
      DurableFiles.deleteRecursively(deleted);
    }
  }

  /** Replaces the closed store by moving a result of {@link SqliteStore#takeSnapshot} here. */
  public void restoreStore(Path snapshot) throws IOException {
    deleteStore();
    Files.move(snapshot, getStoreDirectory());
    DurableFiles.syncDirectory(path);
  }

  /** Returns the API's bearer token, after generating it on first use. */
  public String getOrCreateToken() throws IOException {
    if (!Files.exists(path.resolve(TOKEN_FILE))) {
      writeLine(TOKEN_FILE, Hex.toHexString(KeyFile.generateSeed(), 0, TOKEN_BYTES));
    }
    return readToken();
  }

  public String readToken() throws IOException {
    String token = readLine(TOKEN_FILE);
    if (token.isEmpty()) {
      throw new IllegalArgumentException(
          path.resolve(TOKEN_FILE) + " is empty; delete it to get a new token");
    }
    return token;
  }

  /** Records the API's base URL, by which clients find the device from its directory. */
  public void writeUrl(URI url) throws IOException {
    // A device must be able to restart on a full disk.
    if (!readUrl().equals(Optional.of(url))) {
      writeLine(URL_FILE, url.toString());
    }
  }

  /** Returns the base URL of the device's last start, if it has been started. */
  public Optional<URI> readUrl() throws IOException {
    return hasRun() ? Optional.of(URI.create(readLine(URL_FILE))) : Optional.empty();
  }

  /** Completes the directory of a new handset, which holds its roster already. */
  public void writeEnrolment(String deviceId, byte[] keySeed) throws IOException {
    DurableFiles.restrictToOwner(path);
    KeyFile.writeSeed(getKeyFile(), keySeed);

    writeLine(DEVICE_ID_FILE, deviceId);
  }

  /** Makes the secrets owner-only again, as after a copy through a USB stick. */
  public void restrictPermissions() throws IOException {
    for (Path secret :
        List.of(
            getKeyFile(),
            path.resolve(ROSTER_FILE),
            path.resolve(TOKEN_FILE),
            getStoreDirectory())) {
      DurableFiles.restrictToOwner(secret);
    }
  }

  /** Loads what enrolment wrote, and verifies the roster's signature. */
  public Identity readIdentity() throws IOException {
    if (!isEnrolled()) {
      throw new IllegalArgumentException(
          path + " holds no enrolled device; create one with 'vikela program enroll'");
    }
    String deviceId = readLine(DEVICE_ID_FILE);
    Roster roster = readRoster(path.resolve(ROSTER_FILE));
    Member member = roster.findMember(deviceId);
    if (member == null) {
      throw new IllegalArgumentException(
          path.resolve(ROSTER_FILE) + " has no device_id '" + deviceId + "'");
    }
    return new Identity(roster, member.index(), KeyFile.readKeys(getKeyFile()));
  }

  /** Loads and verifies a roster; an error names {@code file}. */
  public static Roster readRoster(Path file) throws IOException {
    try {
      return new Roster(RosterFiles.openFile(file));
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private String readLine(String fileName) throws IOException {
    return new String(Files.readAllBytes(path.resolve(fileName)), UTF_8).trim();
  }

  private void writeLine(String fileName, String line) throws IOException {
    DurableFiles.writeAtomically(path.resolve(fileName), (line + "\n").getBytes(UTF_8));
  }
}
