package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;
import org.vikela.runtime.http.Json;

/**
 * What is left to do for one inbox entry: a pure function of its present state and the ledger.
 *
 * @param posts the requests to the records system, the ordered ones first
 * @param marks the marks that the entry has earned and lacks
 * @param awaitsFiles whether an attachment that is to be posted is still on its way
 */
record DuePosts(List<Post> posts, ObjectNode marks, boolean awaitsFiles) {
  private static final String ERASED_RETRACTION_REASON =
      "A restore erased this form's retraction."
          + " Retry only if the worker confirms that she did not retract it.";

  private static final String RETRACTED_ORIGIN_REASON =
      "The clinic that sent this form onward reports that the worker has retracted it."
          + " Retry only if the clinic confirms that she did not.";

  private record Link(String kind, String field) {}

  private static final List<Link> LINKS =
      List.of(new Link("repeat", "repeat_of"), new Link("correction", "corrects"));

  /**
   * Computes the work for {@code entry}.
   *
   * @param onlySubmissions whether the system takes nothing but current ODK submissions
   * @param withdrawnForms the content keys of the withdrawn forms
   */
  static DuePosts compute(
      JsonNode entry,
      boolean onlySubmissions,
      Set<String> withdrawnForms,
      Function<Post, Row> ledger) {
    List<Post> posts = new ArrayList<>();
    ObjectNode marks = Json.createObject();
    Post note = Post.ofNote(entry);
    Row row = ledger.apply(note);
    String kind = entry.path("kind").asText();
    if (entry.has("accepted_as")
        || entry.has("replaced_by")
        || entry.has("deleted")
        || (row.status() == Status.SKIPPED && row.isAt(entry))) {
      return new DuePosts(posts, marks, false);
    }
    boolean accepted = row.status() == Status.ACCEPTED;
    boolean valid = kind.equals("message") && !isWithheld(entry, onlySubmissions);
    boolean hasBody = kind.equals("message") || kind.equals("quarantined");
    if (valid && isRetractedInLedger(entry, row)) {
      valid = false;
      if (!entry.has("set_aside")) {
        marks
            .putObject("set_aside")
            .put(
                "reason",
                isOriginRetracted(entry) ? RETRACTED_ORIGIN_REASON : ERASED_RETRACTION_REASON);
      }
    } else if (valid) {
      posts.addAll(accepted ? Post.listAttachmentPosts(entry) : List.of(note));
    } else if (kind.equals("gap") && !onlySubmissions && !(accepted && Post.isDamaged(entry))) {
      posts.addAll(Post.listGapPosts(entry));
    } else if (kind.equals("deleted") && entry.has("retracts") && !onlySubmissions && !accepted) {
      posts.add(Post.ofDeletedRetraction(entry));
    }
    boolean awaitsFiles = valid && entry.path("attachments_pending").asBoolean();
    boolean complete =
        (hasBody ? accepted : kind.equals("gap") && !onlySubmissions && !Post.isDamaged(entry))
            && !awaitsFiles
            && posts.stream().allMatch(post -> ledger.apply(post).status() == Status.ACCEPTED);
    if (complete && !entry.path("forwarded_here").asBoolean()) {
      marks.put("forwarded", true);
    } else if (hasBody && !valid && row.possiblySaved() && !entry.has("possibly_forwarded")) {
      marks.put("possibly_forwarded", true);
    }
    if (!onlySubmissions && entry.hasNonNull("message_id")) {
      LINKS.stream()
          .filter(link -> accepted && entry.has(link.field))
          .forEach(link -> posts.add(Post.ofLink(entry, link.kind, link.field)));
      if (accepted && entry.has("retraction_decision")) {
        posts.addAll(listDecisionPosts(entry, ledger));
      }
      if ((accepted || row.possiblySaved()) && withdrawnForms.contains(row.form())) {
        posts.add(Post.ofFormWithdrawal(entry));
      }
    }
    posts.removeIf(post -> isSettled(post, ledger.apply(post)));
    return new DuePosts(posts, marks, awaitsFiles);
  }

  /**
   * Records in {@code ledger} that the submission in {@code entry} is retracted, if it is. A
   * colleague's warning cannot be disputed, so it is recorded once, and a retry overrides it.
   */
  static void recordRetraction(JsonNode entry, Ledger ledger) throws IOException {
    boolean retracted = entry.has("retracted_by");
    if (!(retracted || isOriginRetracted(entry))
        || entry.has("accepted_as")
        || !OpenRosaServer.isSubmission(entry)) {
      return;
    }
    Post note = Post.ofNote(entry);
    Status status = ledger.getRow(note).status();
    if (status != Status.ACCEPTED && (retracted || status != Status.RETRACTED)) {
      ledger.putStatus(note, Status.RETRACTED);
    }
  }

  private static boolean isOriginRetracted(JsonNode entry) {
    return entry.path("origin_warning").asText().equals("retracted");
  }

  boolean isFinished() {
    return posts.isEmpty() && !needsEntry();
  }

  /** Returns whether retention must spare the entry. A notice needs only its tombstone. */
  boolean needsEntry() {
    return awaitsFiles
        || !marks.isEmpty()
        || posts.stream().anyMatch(post -> post.type() != Post.Type.NOTICE);
  }

  /**
   * Returns a post for each decision number from 2, so that the ledger has no hole among them; the
   * retraction's own post stands for 1. A restore can lower the entry's number, so the last post is
   * the first with its verdict that no attempted one outranks.
   */
  private static List<Post> listDecisionPosts(JsonNode entry, Function<Post, Row> ledger) {
    long entryNumber = entry.path("retraction_decision").asLong();
    long lastNumber = entryNumber;
    while (ledger.apply(Post.ofDecision(entry, lastNumber + 1)).status() != Status.UNSENT) {
      lastNumber++;
    }
    return LongStream.rangeClosed(2, lastNumber + (lastNumber - entryNumber) % 2)
        .mapToObj(number -> Post.ofDecision(entry, number))
        .toList();
  }

  /** OpenRosa cannot mark a submission as retracted, and needs only the latest version of one. */
  private static boolean isWithheld(JsonNode entry, boolean onlySubmissions) {
    return entry.has("disputed_by")
        || (onlySubmissions
            && (entry.has("retracted_by")
                || entry.has("corrected_by")
                || !OpenRosaServer.hasInstanceId(entry)));
  }

  /** A retraction ends only by its rejection. A person's retry, or acceptance, overrides it. */
  private static boolean isRetractedInLedger(JsonNode entry, Row row) {
    return row.status() == Status.RETRACTED
        && !entry.has("rejected_retraction")
        && (row.isAt(entry) || !entry.has("accepted_from"));
  }

  /** A refusal holds only while a person can see it, and has not asked for a retry. */
  private static boolean isSettled(Post post, Row row) {
    return switch (row.status()) {
      case ACCEPTED -> true;
      case SKIPPED -> row.isAt(post.entry());
      case REFUSED ->
          post.setsEntryAside() && post.entry().has("set_aside") && row.isAt(post.entry());
      case ATTEMPTED, UNSENT, RETRACTED -> false;
    };
  }
}
