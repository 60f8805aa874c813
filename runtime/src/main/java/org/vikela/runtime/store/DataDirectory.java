package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.KeyStorage;
import org.vikela.runtime.store.port.StorePorts;

/** The layout of one device's directory; docs/storage.md describes each file. */
public record DataDirectory(Path path) {
  public static final String ROSTER_FILE = "roster.bin";

  private static final String TOKEN_FILE = "api.token";
  private static final String URL_FILE = "api.url";
  private static final int TOKEN_BYTES = 16;
  private static final Pattern PRINTABLE_WORD = Pattern.compile("[!-~]+");

  /** Creates the directory if it is missing, and excludes other processes from it. */
  public DirectoryLock acquireLock() throws IOException {
    DurableFiles.createDirectories(path);
    return DirectoryLock.acquire(path);
  }

  public boolean isEnrolled() {
    return new IdentityFiles(path).isEnrolled();
  }

  /** Returns whether a device has ever started here, even if its store is gone. */
  public boolean hasRun() {
    return Files.exists(path.resolve(URL_FILE))
        || Files.exists(new IdentityFiles(path).getMirrorDirectory());
  }

  public Path getStoreDirectory() {
    return path.resolve("store");
  }

  public Path getKeyFile() {
    return path.resolve(IdentityFiles.KEY_FILE);
  }

  /**
   * Opens or creates the encrypted store. The first call creates the directory's key, saves it in
   * {@code keys}, and wraps it for {@code programKeys}. The caller holds the lock.
   *
   * @throws MissingKeyException if the directory has a key that {@code keys} lacks
   */
  public SqliteStore openStore(StorePorts ports, KeyStorage keys, PublicKeys programKeys)
      throws IOException {
    Keyring keyring = new Keyring(keys, path);
    return SqliteStore.open(
        ports,
        getStoreDirectory(),
        keyring.getOrCreateKey(programKeys),
        wrapped -> keyring.loadKey(wrapped, programKeys));
  }

  /** Opens the store without the lock or a key, and writes nothing to this directory. */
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

  /** Returns the API's bearer token, after generating it if it is missing or damaged. */
  public String getOrCreateToken() throws IOException {
    if (!findLine(TOKEN_FILE).isPresent()) {
      writeLine(TOKEN_FILE, Hex.toHexString(KeyFile.generateSeed(), 0, TOKEN_BYTES));
    }
    return readToken();
  }

  public String readToken() throws IOException {
    String token = readLine(TOKEN_FILE);
    if (!PRINTABLE_WORD.matcher(token).matches()) {
      throw new IllegalArgumentException(
          path.resolve(TOKEN_FILE) + " is empty or damaged; restart the node to get a new token");
    }
    return token;
  }

  /** Records the API's base URL, by which clients find the device from its directory. */
  public void writeUrl(URI url) throws IOException {

    if (!readUrl().equals(Optional.of(url))) {
      writeLine(URL_FILE, url.toString());
    }
  }

  /** Returns the base URL of the device's last start, unless it is missing or damaged. */
  public Optional<URI> readUrl() {
    try {
      return findLine(URL_FILE).map(URI::create).filter(url -> url.getPort() > 0);
    } catch (IllegalArgumentException invalidUrl) {
      return Optional.empty();
    }
  }

  /**
   * Completes the directory of a new handset, which holds its roster already.
   *
   * @param readsCompressedNotes what its entry states; release 0.5.0 then refuses the directory
   */
  public void writeEnrolment(String deviceId, byte[] keySeed, boolean readsCompressedNotes)
      throws IOException {
    DurableFiles.restrictToOwner(path);
    KeyFile.writeSeed(getKeyFile(), keySeed);

    writeLine(
        IdentityFiles.DEVICE_ID_FILE,
        readsCompressedNotes ? deviceId + IdentityFiles.RELEASE_REQUIREMENT : deviceId);
  }

  /** Makes the secrets owner-only again, as after a copy through a USB stick. */
  public void restrictPermissions() throws IOException {
    for (Path secret :
        List.of(
            getKeyFile(),
            path.resolve(ROSTER_FILE),
            path.resolve(TOKEN_FILE),
            new IdentityFiles(path).getMirrorDirectory(),
            getStoreDirectory())) {
      DurableFiles.restrictToOwner(secret);
    }
  }

  /**
   * Loads what enrolment wrote, and verifies the roster's signature.
   *
   * @throws MissingKeyException if the directory has a key that {@code keys} lacks
   */
  public Identity readIdentity(KeyStorage keys) throws IOException {
    if (!isEnrolled()) {
      throw new IllegalArgumentException(
          path
              + " holds no enrolled device; give --enroll a code from 'vikela program invite', or create one with 'vikela program enroll'");
    }
    return new IdentityFiles(path).readIdentity(new Keyring(keys, path));
  }

  /**
   * Encrypts the secret files of {@code identity}, and gives each file two intact copies, if the
   * disk has space. The caller holds the lock.
   */
  public void secureIdentityFiles(KeyStorage keys, Identity identity) {
    try {
      new IdentityFiles(path).secureCopies(identity, new Keyring(keys, path));
    } catch (IOException e) {
      LoggerFactory.getLogger(DataDirectory.class)
          .warn(
              "Cannot keep two encrypted copies of the key and roster in {}: {}",
              path,
              e.getMessage());
    }
  }

  /** Loads and verifies a roster; an error names {@code file}. */
  public static Roster readRoster(Path file) throws IOException {
    return RosterFiles.decodeRoster(file, SecretFiles.readPlaintextFile(file));
  }

  private String readLine(String fileName) throws IOException {
    return new String(Files.readAllBytes(path.resolve(fileName)), UTF_8).trim();
  }

  private Optional<String> findLine(String fileName) {
    try {
      return Optional.of(readLine(fileName)).filter(line -> PRINTABLE_WORD.matcher(line).matches());
    } catch (IOException missingOrUnreadable) {
      return Optional.empty();
    }
  }

  private void writeLine(String fileName, String line) throws IOException {
    Path file = path.resolve(fileName);
    byte[] content = (line + "\n").getBytes(UTF_8);
    try {
      DurableFiles.writeAtomically(file, content);
    } catch (IOException e) {
      if (Files.notExists(file)) {
        throw e;
      }
      // A device must restart on a full disk, where only the file's own block can be written.
      try (FilePort.Handle existing = new SystemFiles().openFile(file, true)) {
        existing.writeBytes(0, content);
        existing.truncate(content.length);
        existing.syncContent();
      }
    }
  }
}
