package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;
import org.vikela.node.client.Ledger.Version;
import org.vikela.node.client.RecordsSystem.Acceptance;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.node.client.RecordsSystem.Request;

/**
 * Makes one attempt of a post, and records its outcome in the ledger. A post that keeps failing
 * counts as refused only if the system has accepted another note both before and after its last
 * attempts. A status that may blame the credentials counts as refused if a repeat succeeds.
 */
final class PostSender {
  /** A 409 may only mean that another member is posting the same entry at this moment. */
  private static final int CONFLICT_ATTEMPTS = 3;

  static final int FAILURES_AFTER_ACCEPTANCE = 6;

  /** An outage may end just before one repeat, but then the post succeeds before the next. */
  private static final int ACCEPTED_REPEATS = 2;

  /** The failures after which a run with no accepted post, and no other note, blames the URL. */
  private static final int UNEXPLAINED_ATTEMPTS = 3;

  /** A failure. Unless it is a {@code refusal}, the post is to be attempted again. */
  record Failure(IOException cause, boolean refusal) {}

  /** A request could not be built from its entry. */
  static final class UnsendableException extends IOException {
    UnsendableException(RuntimeException cause) {
      super(cause.toString(), cause);
    }
  }

  /** The failures of a post since the last outage. */
  private static final class Streak {
    final long firstAcceptedCount;
    int conflictCount;
    int countAfterAcceptance;
    int acceptedRepeatCount;

    Streak(long firstAcceptedCount) {
      this.firstAcceptedCount = firstAcceptedCount;
    }
  }

  private final DeviceInbox inbox;
  private final RecordsSystem system;
  private final Ledger ledger;
  private final Predicate<JsonNode> mayAwaitOtherNote;
  private final Map<String, Streak> streaks = new HashMap<>();
  private @Nullable Request lastAccepted;
  private long acceptedCount;
  private int unexplainedCount;

  /** {@code mayAwaitOtherNote} tests whether this run may yet post another note than an entry's. */
  PostSender(
      DeviceInbox inbox,
      RecordsSystem system,
      Ledger ledger,
      Predicate<JsonNode> mayAwaitOtherNote) {
    this.mayAwaitOtherNote = mayAwaitOtherNote;
    this.inbox = inbox;
    this.system = system;
    this.ledger = ledger;
  }

  /**
   * Returns null if the post is accepted, or its file is gone.
   *
   * @throws IOException if the system refuses the URL or the credentials
   */
  @Nullable Failure sendPost(Post post) throws IOException, InterruptedException {
    boolean submissions = system.takesOnlySubmissions();
    boolean isAttachment = post.type() == Post.Type.ATTACHMENT;
    List<AttachedFile> files =
        inbox.downloadFiles(
            isAttachment
                ? List.of(post)
                : submissions ? Post.listAttachmentPosts(post.entry()) : List.of());
    if (isAttachment && files.isEmpty()) {
      return null;
    }
    Row earlier = ledger.getRow(post);
    Row attempt = earlier.withAttempt(post, true);
    Request request =
        new Request(
            post,
            attempt.localFields(),
            files,
            submissions ? listDeprecatedIds(post.entry()) : List.of());
    try {
      system.negotiateAuthentication();
    } catch (IOException e) {
      return recordFailure(post, earlier, e);
    }
    // The process may end before the answer.
    ledger.putRow(attempt);
    recordVersion(post, null);
    ledger.syncFile();
    Acceptance acceptance;
    try {
      acceptance = sendRequest(request);
    } catch (IOException e) {
      ledger.putRow(earlier.withAttempt(post, HttpFailures.mayHaveSucceeded(e)));
      return recordFailure(post, earlier, e);
    }
    if (!acceptance.hasHtmlBody()) {
      ledger.recordAnswerWithoutHtml();
    }
    recordVersion(post, acceptance.deprecatedId());
    ledger.putStatus(post, Status.ACCEPTED);
    for (AttachedFile file : acceptance.hasFiles() ? files : List.<AttachedFile>of()) {
      ledger.putStatus(Post.ofAttachment(post.entry(), file.name()), Status.ACCEPTED);
    }
    streaks.remove(post.key());
    if (post.type() == Post.Type.ENTRY) {
      lastAccepted =
          new Request(post, request.localFields(), List.of(), List.of(acceptance.deprecatedId()));
      acceptedCount++;
    }
    return null;
  }

  /** A system that has accepted posts without an HTML page is not the source of one. */
  private Acceptance sendRequest(Request request) throws IOException {
    Acceptance acceptance;
    try {
      acceptance = system.sendRequest(request);
    } catch (RuntimeException e) {
      throw new UnsendableException(e);
    }
    if (acceptance.isHtmlPage() && ledger.answersWithoutHtml()) {
      throw ApiException.createInterception("the server's answer has changed to an HTML page");
    }
    return acceptance;
  }

  /**
   * A late file must have the XML that the server accepted. Any other post tries the submission's
   * own deprecatedID, those of its earlier versions, and none.
   */
  private List<String> listDeprecatedIds(JsonNode entry) throws IOException, InterruptedException {
    Version own = ledger.findVersion(entry, entry.path("message_id").asText());
    if (own != null && own.deprecatedId() != null) {
      return List.of(own.deprecatedId());
    }
    byte[] document = OpenRosaServer.decodeDocument(entry);
    Set<String> ids = new LinkedHashSet<>(List.of(SubmissionIds.getDeprecatedId(document)));
    for (String messageId : Post.listReplacedIds(entry)) {
      Version sent = ledger.findVersion(entry, messageId);
      JsonNode earlier =
          inbox
              .findNoteOrTombstone(messageId)
              .filter(
                  found ->
                      found.path("sender").equals(entry.path("sender"))
                          || (entry.has("onward")
                              && (found.has("onward") || found.has("instance_id"))))
              .orElse(MissingNode.getInstance());
      byte[] earlierDocument = OpenRosaServer.decodeDocument(earlier);
      ids.add(
          sent == null
              ? earlier.path("instance_id").asText(SubmissionIds.getInstanceId(earlierDocument))
              : sent.instanceId());
      ids.add(SubmissionIds.getDeprecatedId(earlierDocument));
    }
    ids.removeAll(List.of("", SubmissionIds.getInstanceId(document)));
    ids.add("");
    return List.copyOf(ids);
  }

  private void recordVersion(Post post, @Nullable String deprecatedId) throws IOException {
    if (!system.takesOnlySubmissions() || post.type() != Post.Type.ENTRY) {
      return;
    }
    JsonNode entry = post.entry();
    String messageId = entry.path("message_id").asText();
    if (deprecatedId != null || ledger.findVersion(entry, messageId) == null) {
      String instanceId = SubmissionIds.getInstanceId(OpenRosaServer.decodeDocument(entry));
      ledger.putVersion(new Version(Version.createKey(entry, messageId), instanceId, deprecatedId));
    }
  }

  private Failure recordFailure(Post post, Row earlier, IOException cause) throws IOException {
    boolean refusal;
    try {
      // A notice that was refused, or whose note is set aside, never keeps the command from ending.
      refusal =
          isRefusal(post, cause)
              || (earlier.status() == Status.REFUSED && !post.setsEntryAside())
              || (post.type() == Post.Type.NOTICE
                  && post.entry().has("set_aside")
                  && !HttpFailures.isUnreachable(cause));
    } catch (IOException e) {
      if (e instanceof ApiException answer && !answer.isTransient()) {
        throw new IOException(
            "forwarding inbox entry " + post.entry().path("index") + " failed: " + e.getMessage(),
            e);
      }
      return new Failure(e, false);
    }
    if (refusal) {
      streaks.remove(post.key());
      ledger.putStatus(post, Status.REFUSED);
    }
    return new Failure(cause, refusal);
  }

  private boolean isRefusal(Post post, IOException cause) throws IOException {
    if (cause instanceof UnsendableException) {
      return true;
    } else if (HttpFailures.isOutage(cause)) {
      streaks.remove(post.key());
      return false;
    }
    Streak streak = streaks.computeIfAbsent(post.key(), key -> new Streak(acceptedCount));
    if (!(cause instanceof ApiException answer) || answer.isTransient()) {
      if (acceptedCount > streak.firstAcceptedCount
          && ++streak.countAfterAcceptance >= FAILURES_AFTER_ACCEPTANCE) {
        streak.acceptedRepeatCount =
            repeatLastAccepted() == null ? streak.acceptedRepeatCount + 1 : 0;
      }
      return streak.acceptedRepeatCount == ACCEPTED_REPEATS;
    } else if (answer.getStatus() == HttpStatus.SC_CONFLICT
        && ++streak.conflictCount < CONFLICT_ATTEMPTS) {
      return false;
    } else if (system.isEntryRefused(post.entry(), answer)) {
      return true;
    } else if (answer.isConfigurationRefused()) {
      throw answer;
    } else if (lastAccepted == null) {
      if (post.type() != Post.Type.NOTICE
          && ++unexplainedCount >= UNEXPLAINED_ATTEMPTS
          && !mayAwaitOtherNote.test(post.entry())) {
        throw answer;
      }
      return post.type() == Post.Type.NOTICE;
    }
    IOException failure = repeatLastAccepted();
    if (failure != null && !(failure instanceof ApiException other && other.isContentRefused())) {
      streak.acceptedRepeatCount = 0;
      throw failure;
    }
    return ++streak.acceptedRepeatCount >= ACCEPTED_REPEATS;
  }

  /** Returns null if the system still accepts the last accepted note, which must exist. */
  private @Nullable IOException repeatLastAccepted() {
    try {
      sendRequest(Objects.requireNonNull(lastAccepted));
      return null;
    } catch (IOException e) {
      return e;
    }
  }
}
