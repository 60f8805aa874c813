package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterFile;

/**
 * The files that enrolment writes, which no peer can supply again. From its first start a device
 * has a second copy of each, and the key and roster are encrypted. The roster's signature shows
 * which roster is intact, and the roster shows which id and key are.
 */
record IdentityFiles(Path directory) {
  static final String DEVICE_ID_FILE = "device.id";
  static final String KEY_FILE = "device.key";

  /**
   * Follows the id of a device whose roster entry states that it reads compressed notes. Release
   * 0.5.0, which cannot, then refuses the directory, and quotes this in its error.
   */
  static final String RELEASE_REQUIREMENT = "\nThis directory needs Vikela 0.6.0 or later.";

  private static final List<String> SECRET_FILES = List.of(KEY_FILE, DataDirectory.ROSTER_FILE);

  /** Reads and verifies one copy of a file. */
  private interface Loader<T> {
    T loadFile(Path file) throws IOException;
  }

  Path getMirrorDirectory() {
    return directory.resolve("mirror");
  }

  boolean isEnrolled() {
    return listCopies(DEVICE_ID_FILE).stream().anyMatch(Files::exists);
  }

  List<Path> listSecretFiles() {
    return SECRET_FILES.stream()
        .flatMap(name -> listCopies(name).stream())
        .collect(Collectors.toList());
  }

  Identity readIdentity(Keyring keyring) throws IOException {
    Roster roster = loadEitherCopy(DataDirectory.ROSTER_FILE, file -> readRoster(file, keyring));
    return loadEitherCopy(
        DEVICE_ID_FILE,
        idFile -> {
          int index = readMember(idFile, roster).index();
          return loadEitherCopy(KEY_FILE, keyFile -> verifyKey(keyFile, keyring, roster, index));
        });
  }

  /** Makes both copies of each file equal to the one that {@code identity} was read from. */
  void secureCopies(Identity identity, Keyring keyring) throws IOException {
    DurableFiles.createDirectories(getMirrorDirectory());
    Roster roster = identity.roster();
    DataKey key = keyring.getOrCreateKey(roster.getProgramKeys());
    secureFile(KEY_FILE, key, file -> verifyKey(file, keyring, roster, identity.index()));
    secureFile(
        DEVICE_ID_FILE,
        key,
        file ->
            new Identity(roster, readMember(file, roster).index(), identity.keys()).getMember());
    secureFile(
        DataDirectory.ROSTER_FILE,
        key,
        file -> new RosterFile(SecretFiles.readFile(file, keyring)));
    for (String fileName : SECRET_FILES) {
      Path damaged = directory.resolve(fileName + DurableFiles.DAMAGED_SUFFIX);
      if (Files.exists(damaged) && !SecretFiles.isEncrypted(damaged)) {
        SecretFiles.encryptFile(damaged, key);
      }
    }
  }

  private void secureFile(String fileName, DataKey key, Loader<?> verifier) throws IOException {
    List<Path> copies = listCopies(fileName);
    if (haveEqualContent(copies.get(0), copies.get(1)) && !needsEncryption(copies.get(0))) {
      return;
    }
    int intactIndex =
        loadEitherCopy(
            fileName,
            file -> {
              verifier.loadFile(file);
              return copies.indexOf(file);
            });
    if (needsEncryption(copies.get(intactIndex))) {
      DurableFiles.deleteTemporaryFiles(directory);
      DurableFiles.deleteTemporaryFiles(getMirrorDirectory());
      SecretFiles.encryptFile(copies.get(intactIndex), key);
    }
    Path replaced = copies.get(1 - intactIndex);
    if (intactIndex == 1) {
      LoggerFactory.getLogger(IdentityFiles.class)
          .warn("{} is damaged or missing, and is restored from {}", replaced, copies.get(1));
      if (Files.exists(replaced)) {
        DurableFiles.keepDamagedFile(replaced);
      }
    }
    DurableFiles.copyAtomically(copies.get(intactIndex), replaced);
  }

  private boolean needsEncryption(Path file) {
    return listSecretFiles().contains(file) && !SecretFiles.isEncrypted(file);
  }

  private <T> T loadEitherCopy(String fileName, Loader<T> loader) throws IOException {
    List<Path> copies = listCopies(fileName);
    try {
      return loader.loadFile(copies.get(0));
    } catch (IOException | RuntimeException failure) {
      try {
        return loader.loadFile(copies.get(1));
      } catch (MissingKeyException e) {
        throw e;
      } catch (IOException | RuntimeException mirrorFailure) {
        failure.addSuppressed(mirrorFailure);
        throw failure;
      }
    }
  }

  private List<Path> listCopies(String fileName) {
    return List.of(directory.resolve(fileName), getMirrorDirectory().resolve(fileName));
  }

  private Member readMember(Path idFile, Roster roster) throws IOException {
    String deviceId =
        new String(Files.readAllBytes(idFile), UTF_8).replace(RELEASE_REQUIREMENT, "").trim();
    Member member = roster.findMember(deviceId);
    if (member == null) {
      throw new IllegalArgumentException(
          directory.resolve(DataDirectory.ROSTER_FILE) + " has no device_id '" + deviceId + "'");
    }
    return member;
  }

  private static Roster readRoster(Path file, Keyring keyring) throws IOException {
    return RosterFiles.decodeRoster(file, SecretFiles.readFile(file, keyring));
  }

  private static Identity verifyKey(Path keyFile, Keyring keyring, Roster roster, int index)
      throws IOException {
    Identity identity =
        new Identity(
            roster, index, KeyFile.decodeKeys(keyFile, SecretFiles.readFile(keyFile, keyring)));
    identity.getMember();
    return identity;
  }

  private static boolean haveEqualContent(Path first, Path second) {
    try (FileChannel firstChannel = FileChannel.open(first);
        FileChannel secondChannel = FileChannel.open(second)) {
      return computeChecksum(firstChannel) == computeChecksum(secondChannel);
    } catch (IOException missingOrUnreadable) {
      return false;
    }
  }

  private static long computeChecksum(FileChannel channel) throws IOException {
    CRC32 checksum = new CRC32();
    byte[] buffer = new byte[64 << 10];
    for (int byteCount; (byteCount = channel.read(ByteBuffer.wrap(buffer))) >= 0; ) {
      checksum.update(buffer, 0, byteCount);
    }
    return checksum.getValue();
  }
}
