package org.vikela.node.program;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.BackupCipher;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.RosterFile;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * The roster file of the programme in {@code directory}: the signed roster, and then a trailer with
 * its unused invitations, encrypted for the programme's key. That file and the key are thus a whole
 * backup. Devices ignore the trailer. Writers must hold the programme's lock.
 */
record ProgramRosterFile(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramRosterFile.class);

  /** Replaces the signed roster, and keeps the trailer. */
  void saveRoster(byte[] roster) throws IOException {
    saveFile(roster, readTrailer());
  }

  /** Replaces the trailer, unless it already has these invitations. */
  void saveInvitations(List<Invitation> invitations) throws IOException {
    List<Invitation> unused = invitations.stream().filter(other -> !other.used()).toList();
    byte[] trailer = new byte[0];
    if (!unused.isEmpty()) {
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      Json.MAPPER.writeValue(new GZIPOutputStream(compressed), unused);
      trailer = createCipher().encryptRecord(compressed.toByteArray());
    }
    byte[] file = Files.readAllBytes(getFile());
    int rosterBytes = RosterFile.measureLength(ByteBuffer.wrap(file));
    if (!Arrays.equals(file, rosterBytes, file.length, trailer, 0, trailer.length)) {
      saveFile(Arrays.copyOf(file, rosterBytes), trailer);
    }
  }

  List<Invitation> readInvitations() throws IOException {
    byte[] trailer = ProgramDirectory.hasProgramKey(directory) ? readTrailer() : new byte[0];
    if (trailer.length == 0) {
      return List.of();
    }
    byte[] compressed = createCipher().decryptRecord(trailer);
    if (compressed == null) {
      LOG.warn("The invitations in {} are damaged; invite those devices again", getFile());
      return List.of();
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return List.of(Json.MAPPER.readValue(input, Invitation[].class));
    }
  }

  private byte[] readTrailer() throws IOException {
    if (!Files.exists(getFile())) {
      return new byte[0];
    }
    byte[] file = Files.readAllBytes(getFile());
    return Arrays.copyOfRange(file, RosterFile.measureLength(ByteBuffer.wrap(file)), file.length);
  }

  private void saveFile(byte[] roster, byte[] trailer) throws IOException {
    byte[] file =
        ByteBuffer.allocate(roster.length + trailer.length).put(roster).put(trailer).array();
    DurableFiles.writeAtomically(getFile(), file);
    // Second, or the next open would miss a change that had failed.
    new RosterCopy(directory).saveRoster(file);
  }

  private BackupCipher createCipher() throws IOException {
    PrivateKeys keys = ProgramDirectory.readProgramKeys(directory);
    return new BackupCipher(keys, keys.getPublicKeys());
  }

  private Path getFile() {
    return ProgramDirectory.getRosterFile(directory);
  }
}
