package org.vikela.node.program;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.BackupCipher;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hashes;
import org.vikela.runtime.http.Json;

/**
 * Reads the {@code invitations.json} of releases 0.4.0 and 0.5.0, with the cancellations and
 * corrections that 0.5.0 kept in the user's state directory in case of a restore. Build {@code
 * 8622837a} has the same files, and a copy of the unused invitations in the roster's trailer.
 */
record Release050Invitations(Path directory) {
  private static final byte GZIP_FIRST_BYTE = 0x1f;

  /** An element of {@code invitations.json}. */
  record StoredInvitation(
      String symbols,
      Enrolment enrolment,
      int generation,
      boolean predecessorRevoked,
      List<Enrolment> facilities,
      long expiryEpochSeconds,
      boolean used,
      long revision) {}

  /** All but the last of {@code digests} are of codes that were replaced. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Correction(
      List<String> digests,
      long revision,
      Enrolment enrolment,
      List<Enrolment> facilities,
      long expiryEpochSeconds,
      boolean used) {}

  InvitationSet readSet() throws IOException {
    return hasFile()
        ? createSet(readJson(getFile(), new TypeReference<List<StoredInvitation>>() {}))
        : InvitationSet.EMPTY;
  }

  /** Returns null unless {@code ciphertext} is a trailer of {@code 8622837a}, which is gzip. */
  @Nullable InvitationSet decryptTrailer(byte[] ciphertext, BackupCipher cipher)
      throws IOException {
    byte[] compressed = cipher.decryptRecord(ciphertext);
    if (compressed == null || compressed[0] != GZIP_FIRST_BYTE) {
      return null;
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return createSet(
          Json.MAPPER.readValue(input, new TypeReference<List<StoredInvitation>>() {}));
    }
  }

  boolean hasFile() {
    return Files.exists(getFile());
  }

  private InvitationSet createSet(List<StoredInvitation> storedInvitations) throws IOException {
    Path cancelledFile = ProgramDirectory.getStateFile(directory, ".cancelled");
    Set<String> cancelledDigests =
        Files.exists(cancelledFile)
            ? Set.copyOf(Files.readAllLines(cancelledFile, ISO_8859_1))
            : Set.of();
    Path correctionsFile = ProgramDirectory.getStateFile(directory, ".corrected");
    Map<String, Correction> corrections =
        Files.exists(correctionsFile)
            ? readJson(correctionsFile, new TypeReference<Map<String, Correction>>() {})
            : Map.of();
    List<Invitation> invitations = new ArrayList<>();
    for (StoredInvitation stored : storedInvitations) {
      String digest = computeDigest(stored);
      Correction correction = corrections.get(stored.enrolment().deviceId());
      if (correction == null || !correction.digests().contains(digest)) {
        correction = createCorrection(stored, List.of(digest));
      } else if (correction.revision() <= stored.revision()) {
        correction = createCorrection(stored, correction.digests());
      }
      boolean replaced = correction.digests().indexOf(digest) < correction.digests().size() - 1;
      if (replaced || !cancelledDigests.contains(digest)) {
        invitations.add(
            new Invitation(
                stored.symbols(),
                correction.enrolment(),
                stored.generation(),
                stored.predecessorRevoked(),
                correction.facilities(),
                replaced ? 0 : correction.expiryEpochSeconds(),
                stored.used() || (correction.used() && !replaced)));
      }
    }
    return InvitationSet.EMPTY.applyEdits(List.of(), invitations);
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(getFile());
  }

  private Path getFile() {
    return directory.resolve("invitations.json");
  }

  private static Correction createCorrection(StoredInvitation stored, List<String> digests) {
    return new Correction(
        digests,
        stored.revision(),
        stored.enrolment(),
        stored.facilities(),
        stored.expiryEpochSeconds(),
        stored.used());
  }

  private static <T> T readJson(Path file, TypeReference<T> type) throws IOException {
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          file + " is damaged; delete it, and check 'vikela program invitations'", e);
    }
  }

  private static String computeDigest(StoredInvitation stored) {
    String identity = stored.symbols() + "/" + stored.predecessorRevoked();
    return HexFormat.of().formatHex(Hashes.computeSha256(identity.getBytes(ISO_8859_1)));
  }
}
