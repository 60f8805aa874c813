package org.vikela.node.program;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.BackupCipher;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.runtime.store.DurableFiles;

/**
 * The merge of a laptop's two copies of its invitations: the trailer of {@code roster.bin}, which a
 * backup has, and a file in the user's state directory, which a restore leaves alone.
 *
 * <p>A code that only the trailer has is unconfirmed: it comes from another machine, which may have
 * cancelled it later. It enters the state directory only once it is confirmed. Writers must hold
 * the programme's lock.
 */
final class InvitationStore {
  private static final Logger LOG = LoggerFactory.getLogger(InvitationStore.class);
  private static final String STATE_SUFFIX = ".invitations";

  private final Path directory;
  private final BackupCipher cipher;
  private final Set<String> unconfirmedCodes;

  /** Null while the trailer has an earlier format, which the next save replaces. */
  private @Nullable InvitationSet trailerSet;

  private InvitationSet stateSet;
  private InvitationSet mergedSet;

  InvitationStore(Path directory) throws IOException {
    this.directory = directory;
    PrivateKeys keys = ProgramDirectory.readSignerKeys(directory);
    cipher = new BackupCipher(keys, keys.getPublicKeys());
    Path rosterFile = ProgramDirectory.getRosterFile(directory);
    byte[] trailer = ProgramRosterFile.readTrailer(rosterFile);
    byte[] state = readStateFile();
    Release050Invitations earlierFiles = new Release050Invitations(directory);
    InvitationSet copy = earlierFiles.decryptTrailer(trailer, cipher);
    if (copy == null) {
      copy = decryptCopy(trailer, rosterFile);
      trailerSet = copy;
    } else if (earlierFiles.hasFile()) {
      copy = InvitationSet.EMPTY;
    }
    stateSet = Arrays.equals(state, trailer) ? copy : decryptCopy(state, getStateFile());
    mergedSet = copy.mergeWith(stateSet);
    unconfirmedCodes = new HashSet<>();
    mergedSet.records().keySet().stream()
        .filter(code -> !stateSet.records().containsKey(code))
        .forEach(unconfirmedCodes::add);
    InvitationSet earlier = earlierFiles.readSet();
    unconfirmedCodes.removeAll(earlier.records().keySet());
    mergedSet = mergedSet.mergeWith(earlier.omitRecords(mergedSet.records().keySet()));
  }

  /** Returns a value that changes whenever one of the copies does. */
  static List<FileVersion> readVersions(Path directory) throws IOException {
    List<FileVersion> versions = new ArrayList<>();
    versions.add(FileVersion.readVersion(ProgramDirectory.getRosterFile(directory)));
    Path stateFile = ProgramDirectory.getStateFile(directory, STATE_SUFFIX);
    if (Files.exists(stateFile)) {
      versions.add(FileVersion.readVersion(stateFile));
    }
    return versions;
  }

  InvitationSet getSet() {
    return mergedSet;
  }

  /** Returns all cancellations, and the records of the confirmed codes. */
  InvitationSet getConfirmedSet() {
    return mergedSet.omitRecords(unconfirmedCodes);
  }

  BackupCipher getCipher() {
    return cipher;
  }

  Set<String> getUnconfirmedCodes() {
    return Collections.unmodifiableSet(unconfirmedCodes);
  }

  /** Adds {@code other}, which confirms its codes if it {@code isConfirmed}, and saves. */
  void mergeSet(InvitationSet other, boolean isConfirmed) throws IOException {
    mergeSet(other, isConfirmed, record -> record);
  }

  /** Also applies {@code edit} to every record, in the same write. */
  void mergeSet(InvitationSet other, boolean isConfirmed, UnaryOperator<InvitationRecord> edit)
      throws IOException {
    for (String code : other.records().keySet()) {
      if (isConfirmed) {
        unconfirmedCodes.remove(code);
      } else if (!mergedSet.records().containsKey(code)) {
        unconfirmedCodes.add(code);
      }
    }
    saveSet(mergedSet.mergeWith(other).updateRecords(edit));
  }

  /** Writes each copy that differs from {@code edited}. Its new codes are confirmed. */
  void saveSet(InvitationSet edited) throws IOException {
    byte[] trailer = null;
    if (!edited.equals(trailerSet)) {
      trailer = edited.encrypt(cipher);
      new ProgramRosterFile(directory).saveTrailer(trailer);
    }
    trailerSet = edited;
    mergedSet = edited;
    unconfirmedCodes.retainAll(edited.records().keySet());
    // Second, so that a command that fails changes no code.
    InvitationSet confirmed = getConfirmedSet();
    if (confirmed.equals(stateSet)
        || writeStateFile(
            trailer != null && unconfirmedCodes.isEmpty() ? trailer : confirmed.encrypt(cipher))) {
      stateSet = confirmed;
      new Release050Invitations(directory).deleteFile();
    }
  }

  private InvitationSet decryptCopy(byte[] ciphertext, Path file) throws IOException {
    InvitationSet set = InvitationSet.decrypt(ciphertext, cipher);
    if (set == null) {
      LOG.warn("The invitations in {} are damaged, or of another key, and are skipped", file);
    }
    return set == null ? InvitationSet.EMPTY : set;
  }

  private byte[] readStateFile() throws IOException {
    Path file = getStateFile();
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so every code is unconfirmed: {}", file, e.toString());
      return new byte[0];
    }
  }

  /** Returns false after a failure, which must not stop a revocation. */
  private boolean writeStateFile(byte[] ciphertext) throws IOException {
    Path file = getStateFile();
    try {
      DurableFiles.createDirectories(DurableFiles.getParent(file));
      DurableFiles.writeAtomically(file, ciphertext);
      return true;
    } catch (IOException e) {
      LOG.warn(
          "Cannot write {}, so new codes are unconfirmed, and a restore may reopen cancelled ones: {}",
          file,
          e.toString());
      return false;
    }
  }

  private Path getStateFile() throws IOException {
    return ProgramDirectory.getStateFile(directory, STATE_SUFFIX);
  }
}
