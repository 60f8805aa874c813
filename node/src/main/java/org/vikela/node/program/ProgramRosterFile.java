package org.vikela.node.program;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.vikela.core.identity.RosterFile;
import org.vikela.runtime.store.DurableFiles;

/**
 * The roster file of the programme in {@code directory}: the signed roster, and then a trailer with
 * its encrypted {@link InvitationSet}. That file and the key are thus a whole backup. Devices
 * ignore the trailer. Writers must hold the programme's lock.
 */
record ProgramRosterFile(Path directory) {
  static byte[] readTrailer(Path rosterFile) throws IOException {
    if (!Files.exists(rosterFile)) {
      return new byte[0];
    }
    byte[] file = Files.readAllBytes(rosterFile);
    return Arrays.copyOfRange(file, RosterFile.measureLength(ByteBuffer.wrap(file)), file.length);
  }

  /** Replaces the signed roster, and keeps the trailer. */
  void saveRoster(byte[] roster) throws IOException {
    saveFile(ByteBuffer.wrap(roster), readTrailer(getFile()));
  }

  void saveTrailer(byte[] trailer) throws IOException {
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(getFile()));
    saveFile(file.limit(RosterFile.measureLength(file)), trailer);
  }

  private void saveFile(ByteBuffer roster, byte[] trailer) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(roster.remaining() + trailer.length);
    DurableFiles.writeAtomically(getFile(), file.put(roster).put(trailer).array());
  }

  private Path getFile() {
    return ProgramDirectory.getRosterFile(directory);
  }
}
