package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;
import org.vikela.node.client.Ledger.Version;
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

  private static final String CORRECTED_ORIGIN_REASON =
      "The clinic that sent this form onward reports that the worker has corrected it."
          + " Retry only if the clinic confirms that she did not.";

  private static final String ERASED_CORRECTION_REASON =
      "A restore erased this form's correction, which the records system may have."
          + " Ask the worker to send her correction again.";

  private static final String SECOND_RECORD_REASON =
      "The records system has this form and an earlier version of it as two submissions."
          + " Remove the earlier one there, and then retry.";

  /** These replace any other reason, as a retry for that one would post the outdated form. */
  private static final Set<String> OUTDATED_REASONS =
      Set.of(
          ERASED_RETRACTION_REASON,
          RETRACTED_ORIGIN_REASON,
          CORRECTED_ORIGIN_REASON,
          ERASED_CORRECTION_REASON);

  /** The reasons that concern only one records system. */
  private static final Pattern FORWARDER_REASON =
      Pattern.compile(
          "(Attachment '.*': )?(HTTP \\d{3}|No answer:|Not sent:)|"
              + Pattern.quote(SECOND_RECORD_REASON));

  /**
   * Computes the work for {@code entry}.
   *
   * @param onlySubmissions whether the system takes nothing but current ODK submissions
   * @param withdrawnForms the content keys of the withdrawn forms
   */
  static DuePosts compute(
      JsonNode entry, boolean onlySubmissions, Set<String> withdrawnForms, Ledger ledger) {
    List<Post> posts = new ArrayList<>();
    ObjectNode marks = Json.createObject();
    Post note = Post.ofNote(entry);
    Row row = ledger.getRow(note);
    String kind = entry.path("kind").asText();
    if (entry.has("accepted_as")
        || entry.has("replaced_by")
        || entry.has("deleted")
        || (row.status() == Status.SKIPPED && !isRetried(entry, row))) {
      return new DuePosts(posts, marks, false);
    }
    boolean accepted = row.status() == Status.ACCEPTED;
    boolean valid = kind.equals("message") && !isWithheld(entry, onlySubmissions);
    boolean hasBody = kind.equals("message") || kind.equals("quarantined");
    String reason = findSetAsideReason(entry, row);
    if (valid && !reason.isEmpty()) {
      valid = false;
      if (!OUTDATED_REASONS.contains(entry.at("/set_aside/reason").asText())) {
        marks.putObject("set_aside").put("reason", reason);
      }
    } else if (onlySubmissions && isOutdatedReasonObsolete(entry)) {
      marks.put("set_aside", false);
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
            && posts.stream().allMatch(post -> ledger.getRow(post).status() == Status.ACCEPTED);
    if (complete && !entry.path("forwarded_here").asBoolean()) {
      marks.put("forwarded", true);
    } else if (hasBody && !valid && row.possiblySaved() && !entry.has("possibly_forwarded")) {
      marks.put("possibly_forwarded", true);
    }
    if (!onlySubmissions && entry.hasNonNull("message_id")) {
      posts.addAll(listNotices(entry, row, withdrawnForms, ledger));
    } else if (accepted && hasBody && isSecondRecord(entry, row, ledger)) {
      marks.putObject("set_aside").put("reason", SECOND_RECORD_REASON);
    }
    posts.removeIf(post -> isSettled(post, ledger.getRow(post)));
    return new DuePosts(posts, marks, awaitsFiles);
  }

  /**
   * Records in {@code ledger} that the submission in {@code entry} is retracted, or that a
   * colleague of its sender has warned of it. Such a warning cannot be disputed, so it is recorded
   * once, and a retry overrides it.
   */
  static void recordRetraction(JsonNode entry, Ledger ledger) throws IOException {
    boolean retracted = entry.has("retracted_by");
    Status next = retracted || isOriginRetracted(entry) ? Status.RETRACTED : Status.CORRECTED;
    if ((next == Status.CORRECTED && !isOriginCorrected(entry))
        || entry.has("accepted_as")
        || !OpenRosaServer.isSubmission(entry)) {
      return;
    }
    Post note = Post.ofNote(entry);
    Row row = ledger.getRow(note);
    boolean recorded = row.status() == next || row.status() == Status.RETRACTED;
    if (row.status() != Status.ACCEPTED
        && row.status() != Status.SKIPPED
        && (retracted || !recorded)) {
      ledger.putStatus(note, next);
    }
  }

  private static boolean isOriginCorrected(JsonNode entry) {
    return entry.path("origin_warning").asText().equals("corrected");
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

  private static List<Post> listNotices(
      JsonNode entry, Row row, Set<String> withdrawnForms, Ledger ledger) {
    List<Post> notices = new ArrayList<>();
    boolean isMessage = entry.path("kind").asText().equals("message");
    if (isMessage && entry.has("retracts") && isRecorded(Post.ofEarlyRetraction(entry), ledger)) {
      notices.add(Post.ofEarlyRetraction(entry));
    }
    if (row.status() == Status.ACCEPTED) {
      if (entry.has("repeat_of")) {
        notices.add(Post.ofLink(entry, "repeat", "repeat_of", entry.path("repeat_of").asText()));
      }
      Post.listReplacedIds(entry)
          .forEach(id -> notices.add(Post.ofLink(entry, "correction", "corrects", id)));
      if (entry.has("retraction_decision")) {
        long number = entry.path("retraction_decision").asLong();
        notices.addAll(listDecisionPosts(number, next -> Post.ofDecision(entry, next), ledger));
      }
    } else if (!row.possiblySaved()) {
      return notices;
    }
    // A receiver may ignore a notice about a note that it lacks, and get that note later.
    UnaryOperator<Post> keyByStatus =
        notice -> row.status() == Status.ACCEPTED ? notice : notice.withProvisionalKey();
    if (entry.has("retracted_by") && isRecorded(Post.ofDecision(entry, 1), ledger)) {
      notices.add(keyByStatus.apply(Post.ofDecision(entry, 1)));
    }
    if (entry.has("origin_warning") && !entry.has("retracted_by")) {
      notices.add(keyByStatus.apply(Post.ofOriginWarning(entry)));
    }
    if (!entry.has("retracts") && (isMessage || entry.has("rejected"))) {
      notices.addAll(
          listDecisionPosts(isMessage ? 1 : 2, next -> Post.ofNoteDecision(entry, next), ledger));
    }
    if (withdrawnForms.contains(row.form())) {
      notices.add(Post.ofFormWithdrawal(entry));
    }
    return notices;
  }

  private static boolean isRecorded(Post notice, Ledger ledger) {
    return ledger.getRow(notice).status() != Status.UNSENT;
  }

  /**
   * Returns a post for each decision number from 2, so that the ledger has no hole among them; the
   * post of the decision's subject stands for 1. A restore can lower {@code entryNumber}, so the
   * last post is the first with its verdict that no attempted one outranks.
   */
  private static List<Post> listDecisionPosts(
      long entryNumber, LongFunction<Post> postByNumber, Ledger ledger) {
    long lastNumber = entryNumber;
    while (isRecorded(postByNumber.apply(lastNumber + 1), ledger)) {
      lastNumber++;
    }
    return LongStream.rangeClosed(2, lastNumber + (lastNumber - entryNumber) % 2)
        .mapToObj(postByNumber)
        .toList();
  }

  /** Returns whether a late edit has joined two submissions that the server holds separately. */
  private static boolean isSecondRecord(JsonNode entry, Row row, Ledger ledger) {
    List<String> replacedIds = Post.listReplacedIds(entry);
    if (replacedIds.isEmpty() || !row.isAt(entry) || entry.has("set_aside")) {
      return false;
    }
    Version own = ledger.findVersion(entry, entry.path("message_id").asText());
    return own != null
        && "".equals(own.deprecatedId())
        && replacedIds.stream()
            .map(id -> ledger.findVersion(entry, id))
            .anyMatch(
                earlier ->
                    earlier != null
                        && earlier.deprecatedId() != null
                        && !earlier.instanceId().equals(own.instanceId()));
  }

  /** OpenRosa cannot mark a submission as retracted, and needs only the latest version of one. */
  private static boolean isWithheld(JsonNode entry, boolean onlySubmissions) {
    return entry.has("disputed_by")
        || (onlySubmissions
            && (entry.has("retracted_by")
                || entry.has("corrected_by")
                || entry.has("missing_correction")
                || !OpenRosaServer.hasInstanceId(entry)));
  }

  /**
   * Returns why the ledger withholds a form that the inbox shows as valid, or "". A retraction ends
   * only by its rejection. A person's retry overrides the ledger.
   */
  private static String findSetAsideReason(JsonNode entry, Row row) {
    if (isRetried(entry, row)) {
      return "";
    } else if (row.status() == Status.RETRACTED && !entry.has("rejected_retraction")) {
      return isOriginRetracted(entry) ? RETRACTED_ORIGIN_REASON : ERASED_RETRACTION_REASON;
    }
    if (row.status() != Status.CORRECTED) {
      return "";
    }
    return isOriginCorrected(entry) ? CORRECTED_ORIGIN_REASON : ERASED_CORRECTION_REASON;
  }

  /** A person has nothing to decide once the inbox itself shows the form as outdated. */
  private static boolean isOutdatedReasonObsolete(JsonNode entry) {
    return (entry.has("corrected_by") || entry.has("retracted_by"))
        && OUTDATED_REASONS.contains(entry.at("/set_aside/reason").asText());
  }

  /** A note that is copied again after a wipe has another index too, but no earlier entry. */
  private static boolean isRetried(JsonNode entry, Row row) {
    return !row.isAt(entry) && entry.has("accepted_from");
  }

  /** The mark is shared, and another forwarder's refusal says nothing about this one's system. */
  private static boolean isSkipped(Post post) {
    JsonNode reason = post.entry().at("/set_aside/reason");
    return post.type() != Post.Type.NOTICE
        && reason.isTextual()
        && !FORWARDER_REASON.matcher(reason.asText()).lookingAt();
  }

  /**
   * A refusal holds only while a person can see it, and has not asked for a retry. A person's skip
   * ends the attempts of a post that has failed.
   */
  private static boolean isSettled(Post post, Row row) {
    return switch (row.status()) {
      case ACCEPTED -> true;
      case SKIPPED -> !isRetried(post.entry(), row);
      case REFUSED ->
          post.setsEntryAside() && post.entry().has("set_aside") && row.isAt(post.entry());
      case ATTEMPTED -> isSkipped(post);
      case UNSENT, DUE, RETRACTED, CORRECTED -> false;
    };
  }
}
