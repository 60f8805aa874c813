package org.vikela.node.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.node.client.RecordsSystem.Request;

/**
 * Makes one attempt of a post, and records its outcome in the ledger. A post that keeps failing
 * counts as refused only if the system has accepted another note both before and after its last
 * attempts, or if its entry is set aside already.
 */
final class PostSender {
  /** A 409 may only mean that another member is posting the same entry at this moment. */
  private static final int CONFLICT_ATTEMPTS = 3;

  private static final int FAILURES_AFTER_ACCEPTANCE = 6;

  /** A failure. Unless it is a {@code refusal}, the post is to be attempted again. */
  record Failure(IOException cause, boolean refusal) {}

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
  private final Map<String, Streak> streaks = new HashMap<>();
  private @Nullable Request lastAccepted;
  private long acceptedCount;

  PostSender(DeviceInbox inbox, RecordsSystem system, Ledger ledger) {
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
            submissions ? inbox.listReplacedEntries(post.entry()) : List.of());
    try {
      system.negotiateAuthentication();
    } catch (IOException e) {
      return recordFailure(post, earlier, e);
    }
    // The process may end before the answer.
    ledger.putRow(attempt);
    ledger.syncFile();
    boolean filesSent;
    try {
      filesSent = system.sendRequest(request);
    } catch (IOException e) {
      ledger.putRow(earlier.withAttempt(post, HttpFailures.mayHaveSucceeded(e)));
      return recordFailure(post, earlier, e);
    }
    ledger.putStatus(post, Status.ACCEPTED);
    for (AttachedFile file : filesSent ? files : List.<AttachedFile>of()) {
      ledger.putStatus(Post.ofAttachment(post.entry(), file.name()), Status.ACCEPTED);
    }
    streaks.remove(post.key());
    if (post.type() == Post.Type.ENTRY) {
      lastAccepted = request;
      acceptedCount++;
    }
    return null;
  }

  private Failure recordFailure(Post post, Row earlier, IOException cause) throws IOException {
    boolean refusal;
    try {
      // A refused notice gets single attempts, so that it never keeps the command from ending.
      refusal =
          isRefusal(post, cause) || (earlier.status() == Status.REFUSED && !post.setsEntryAside());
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
    if (HttpFailures.isOutage(cause)) {
      streaks.remove(post.key());
      return false;
    }
    Streak streak = streaks.computeIfAbsent(post.key(), key -> new Streak(acceptedCount));
    if (!(cause instanceof ApiException answer) || answer.isTransient()) {
      if (acceptedCount > streak.firstAcceptedCount
          && ++streak.countAfterAcceptance >= FAILURES_AFTER_ACCEPTANCE) {
        streak.acceptedRepeatCount = repeatLastAccepted() ? streak.acceptedRepeatCount + 1 : 0;
      }
      // An outage may end just before one repeat, but then the post succeeds before the next.
      return streak.acceptedRepeatCount == 2 || post.entry().has("set_aside");
    } else if (answer.getStatus() == HttpStatus.SC_CONFLICT
        && ++streak.conflictCount < CONFLICT_ATTEMPTS) {
      return false;
    } else if (!system.isEntryRefused(post.entry(), answer)) {
      throw answer;
    }
    return true;
  }

  /** Returns whether the system still accepts the last accepted note. */
  private boolean repeatLastAccepted() {
    try {
      if (lastAccepted != null) {
        system.sendRequest(lastAccepted);
      }
      return lastAccepted != null;
    } catch (IOException e) {
      return false;
    }
  }
}
