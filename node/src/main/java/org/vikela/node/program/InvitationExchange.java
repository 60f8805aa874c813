package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.LaptopBackups;
import org.vikela.node.client.ApiException;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.http.Json;

/**
 * Merges a laptop's invitations with the encrypted copy that a device keeps for the laptop's key.
 * That copy has only confirmed codes, so it confirms them on the laptops that get it, unless the
 * device was restored since: it may then lack a cancellation.
 */
record InvitationExchange(Path programDirectory, DeviceClient client, Consumer<String> eventLog) {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;

  /** A refusal is only reported, since the roster has been pushed. */
  void exchangeInvitations() throws IOException {
    long keyId = ProgramDirectory.readSignerKeys(programDirectory).getPublicKeys().getId();
    String path = "/v1/roster/invitations/" + HexFormat.of().toHexDigits(keyId);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        mergeCopies(path);
        return;
      } catch (ApiException e) {
        if (e.getStatus() == NOT_FOUND) {
          // Release 0.5.0 keeps no invitations.
          return;
        } else if (e.getStatus() != CONFLICT || attemptCount == MAX_ATTEMPT_COUNT) {
          eventLog.accept("Warning: the invitations were not pushed: " + e.getMessage());
          return;
        }
      }
    }
  }

  private void mergeCopies(String path) throws IOException {
    JsonNode stored = client.getJson(path);
    byte[] merged =
        mergeCopy(stored.path("data").binaryValue(), stored.path("current").asBoolean());
    if (merged != null && merged.length > LaptopBackups.MAX_BYTES) {
      eventLog.accept(
          "Warning: the invitations take %d bytes, and a device keeps at most %d; use 'vikela program merge'."
              .formatted(merged.length, LaptopBackups.MAX_BYTES));
    } else if (merged != null) {
      client.putJson(
          path,
          Json.createObject().put("data", merged).put("replaces", stored.path("digest").asText()));
    }
  }

  /** Returns the device's next copy, or null if {@code ciphertext} lacks nothing. */
  private byte @Nullable [] mergeCopy(byte[] ciphertext, boolean isCurrent) throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(programDirectory)) {
      InvitationStore store = new InvitationStore(program.getPath());
      InvitationSet stored = InvitationSet.decrypt(ciphertext, store.getCipher());
      program.mergeInvitations(
          store, stored == null ? InvitationSet.EMPTY : stored, isCurrent, eventLog);
      InvitationSet confirmed = store.getConfirmedSet();
      return confirmed.equals(stored) && (isCurrent || ciphertext.length == 0)
          ? null
          : confirmed.encrypt(store.getCipher());
    }
  }
}
