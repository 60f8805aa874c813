package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;

/**
 * Records in the ledger what an entry's {@link DuePosts} depend on, and what the entry will not
 * show later: a restore can erase a retraction or a correction, and no entry shows the order of
 * posts.
 */
record LedgerUpdater(DeviceInbox inbox, Ledger ledger, boolean onlySubmissions) {
  private static final Duration MAX_RETRACTION_DELAY = Duration.ofDays(1);

  void recordEntry(JsonNode entry) throws IOException, InterruptedException {
    if (entry.has("accepted_as")) {
      return;
    } else if (onlySubmissions) {
      DuePosts.recordRetraction(entry, ledger);
      recordCorrection(entry);
    } else if (isElsewhere(entry)) {
      ledger.putRow(Row.create(createElsewhereKey(entry), Status.DUE, Position.of(entry)));
    } else if (entry.has("retracted_by")) {
      recordMisorderedRetraction(entry);
    }
  }

  /**
   * Returns whether {@code entry} retracts a note that only a colleague has, so that its post is to
   * wait for that note's. The colleague may have posted the note, so a notice becomes due at once.
   */
  boolean deferRetraction(JsonNode entry) throws IOException, InterruptedException {
    Row elsewhere = entry.has("retracts") ? ledger.findRow(createElsewhereKey(entry)) : null;
    if (elsewhere == null
        || !entry.path("kind").asText().equals("message")
        || ledger.getRow(Post.ofNote(entry)).status() != Status.UNSENT
        || Duration.between(Instant.parse(entry.path("received_at").asText()), Instant.now())
                .abs()
                .compareTo(MAX_RETRACTION_DELAY)
            > 0
        || inbox.findEntry(elsewhere.position()).filter(LedgerUpdater::isElsewhere).isEmpty()
        || inbox.findNoteOrTombstone(entry.path("retracts").asText()).isPresent()) {
      return false;
    }
    markDue(Post.ofEarlyRetraction(entry));
    return true;
  }

  /** A notice must follow a note whose retraction is held back or lost, or was posted before it. */
  private void recordMisorderedRetraction(JsonNode entry) throws IOException, InterruptedException {
    Optional<JsonNode> retraction = inbox.findNoteOrTombstone(entry.path("retracted_by").asText());
    if (retraction.isEmpty()
        || (ledger.getRow(Post.ofNote(entry)).status() != Status.ACCEPTED
            && (wasAttempted(Post.ofNote(retraction.get()))
                || wasAttempted(Post.ofDeletedRetraction(retraction.get()))))) {
      markDue(Post.ofDecision(entry, 1));
    }
  }

  /** A correction ends only if the inbox still has it, and no longer applies it. */
  private void recordCorrection(JsonNode entry) throws IOException, InterruptedException {
    if (!OpenRosaServer.isSubmission(entry)) {
      return;
    }
    Post note = Post.ofNote(entry);
    Row row = ledger.getRow(note);
    String field = entry.has("corrected_by") ? "corrected_by" : "missing_correction";
    if (row.status() == Status.ACCEPTED
        || row.status() == Status.SKIPPED
        || (row.status() == Status.RETRACTED && !entry.has("rejected_retraction"))) {
      return;
    } else if (entry.has(field)) {
      ledger.putRow(
          row.withStatus(note, Status.CORRECTED).withCorrection(entry.path(field).asText()));
    } else if (row.correctionId() != null && entry.path("kind").asText().equals("message")) {
      boolean erased = inbox.findNoteOrTombstone(row.correctionId()).isEmpty();
      ledger.putStatus(note, erased ? Status.CORRECTED : Status.UNSENT);
    }
  }

  private boolean wasAttempted(Post post) {
    Row row = ledger.getRow(post);
    return row.status() == Status.ACCEPTED || row.possiblySaved();
  }

  private void markDue(Post notice) throws IOException {
    if (ledger.getRow(notice).status() == Status.UNSENT) {
      ledger.putStatus(notice, Status.DUE);
    }
  }

  private static boolean isElsewhere(JsonNode entry) {
    return entry.path("kind").asText().equals("elsewhere")
        && !entry.has("replaced_by")
        && !entry.has("deleted");
  }

  private static String createElsewhereKey(JsonNode entry) {
    return "elsewhere " + entry.path("sender") + " " + entry.path("destination");
  }
}
