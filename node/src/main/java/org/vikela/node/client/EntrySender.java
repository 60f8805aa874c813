package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.apache.commons.io.function.IORunnable;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.vikela.node.client.InboxCursor.Position;

/**
 * Repeats an entry's requests through outages of a records system. A request that keeps failing is
 * taken for refused only after the system has accepted a later entry both before and after its last
 * attempts.
 */
final class EntrySender {
  /** A 409 may only mean that another member is posting the same entry at this moment. */
  private static final int CONFLICT_ATTEMPTS = 3;

  private static final int ATTEMPTS_BEFORE_PROBE = 5;
  private static final int ATTEMPTS_AFTER_PROBE = 3;
  private static final int PROBE_PAGE_SIZE = 64;

  /** A server may fail every HEAD request, so one of this many attempts probes regardless. */
  private static final int FORCED_PROBE_INTERVAL = 20;

  /** The outcome of a request. If it is neither accepted nor refused, its entry is obsolete. */
  record Result(boolean accepted, Optional<String> refusal) {
    static final Result ACCEPTED = new Result(true, Optional.empty());
    static final Result OBSOLETE = new Result(false, Optional.empty());

    static Result fromFailure(IOException failure) {
      return new Result(
          false,
          Optional.of(
              failure instanceof ApiException answer
                  ? answer.describeRefusal()
                  : "No answer: " + failure.getMessage()));
    }
  }

  private final DeviceInbox inbox;
  private final RecordsSystem system;
  private final InboxCursor cursor;
  private final Retrier retrier;
  private final InboxReader.Handler failureListener;
  private final Set<Position> sentAhead = new HashSet<>();
  private final Deque<JsonNode> acceptedProbes = new ArrayDeque<>();
  private long lastProbedIndex;
  private long lastReprobedIndex;

  /**
   * Passes an entry to {@code failureListener} before the retry of a failure that may be its own.
   */
  EntrySender(
      DeviceInbox inbox,
      RecordsSystem system,
      InboxCursor cursor,
      Retrier retrier,
      InboxReader.Handler failureListener) {
    this.failureListener = failureListener;
    this.inbox = inbox;
    this.system = system;
    this.cursor = cursor;
    this.retrier = retrier;
  }

  /** Accepting a quarantined or set-aside entry appends the one that is forwarded. */
  boolean isForwardable(JsonNode entry) {
    return Set.of("message", "gap").contains(entry.path("kind").asText())
        && !entry.has("deleted")
        && !entry.has("accepted_as")
        && !entry.has("replaced_by")
        && system.supportsEntry(entry);
  }

  /**
   * Makes one attempt of {@link RecordsSystem#sendEntry}. The cursor is saved first, since the
   * process may end before the answer.
   */
  boolean sendEntry(JsonNode entry, List<RecordsSystem.AttachedFile> files) throws IOException {
    ForwardingHistory history = cursor.getHistory();
    Position position = Position.of(entry);
    system.negotiateAuthentication();
    if (system instanceof Webhook) {
      JsonNode pinned = cursor.pinFields(entry, entry);
      history.setPostedAsRecovered(position, pinned.path("recovered").asBoolean());
      cursor.savePosition();
      return system.sendEntry(pinned, files);
    }
    boolean attemptedEarlier = history.wasAttempted(position);
    history.setAttempted(position, true);
    cursor.savePosition();
    try {
      return system.sendEntry(entry, files);
    } catch (IOException e) {
      history.setAttempted(position, attemptedEarlier || mayHaveSucceeded(e));
      throw e;
    }
  }

  /** Gives a retry the fields of the entry that it repeats, if the cursor has no others. */
  void pinOriginalFields(JsonNode entry) throws IOException, InterruptedException {
    JsonNode original = null;
    long index = system instanceof Webhook ? entry.path("accepted_from").asLong() : 0;
    while (index > 0) {
      List<JsonNode> page = inbox.listEntries(index - 1, 1);
      // A quarantined or damaged note was not posted under the key of its successor.
      if (page.isEmpty()
          || Position.of(page.get(0)).index() != index
          || !page.get(0).path("kind").equals(entry.path("kind"))) {
        break;
      }
      original = page.get(0);
      index = original.path("accepted_from").asLong();
    }
    if (original instanceof ObjectNode fields) {
      // A fence sets recovered on the entries that were posted before it.
      boolean recovered =
          fields.path("out_of_order").asBoolean()
              || (fields.path("recovered").asBoolean()
                  && cursor.getHistory().wasPostedAsRecovered(Position.of(fields)));
      cursor.pinFields(entry, fields.put("recovered", recovered));
    }
  }

  /** Repeats {@code request} until it is accepted or refused, or {@code entry} is obsolete. */
  Result sendWithRetries(JsonNode entry, IORunnable request)
      throws IOException, InterruptedException {
    return retrier.runUntilSuccess(
        "forwarding inbox entry " + entry.path("index"), new Attempts(entry, request));
  }

  /** Returns an entry that the system has accepted as a probe, and so without its files. */
  @Nullable JsonNode pollAcceptedProbe() {
    return acceptedProbes.poll();
  }

  /** Returns, once, whether the entry at {@code position} was accepted as a probe. */
  boolean removeSentAhead(Position position) {
    return sentAhead.remove(position);
  }

  /**
   * Returns whether the system accepts an entry after {@code failing}. Tries a page of those that
   * were never probed, and then one of the others.
   */
  private boolean probeLaterEntries(Position failing) throws IOException, InterruptedException {
    Position last = cursor.getPosition();
    // A restore or wipe may have removed the entry at the cursor's position.
    long startIndex =
        last.index() > failing.index() && inbox.findEntry(last).isPresent()
            ? last.index()
            : failing.index();
    for (JsonNode entry :
        inbox.listEntries(Math.max(startIndex, lastProbedIndex), PROBE_PAGE_SIZE)) {
      lastProbedIndex = Position.of(entry).index();
      if (isUnsent(entry) && sendEntryAhead(entry)) {
        return true;
      }
    }
    List<JsonNode> page =
        inbox.listEntries(Math.max(startIndex, lastReprobedIndex), PROBE_PAGE_SIZE);
    lastReprobedIndex = 0;
    for (JsonNode entry : page) {
      lastReprobedIndex = Position.of(entry).index();
      if (isUnsent(entry)) {
        return sendEntryAhead(entry);
      }
    }
    return false;
  }

  private boolean isUnsent(JsonNode entry) {
    Position position = Position.of(entry);
    return !cursor.isHandled(position) && !sentAhead.contains(position) && isForwardable(entry);
  }

  /** Throws a failure that shows an outage or comes from a gateway, which ends the probing. */
  private boolean sendProbe(JsonNode entry) throws IOException, InterruptedException {
    if (isObsolete(entry)) {
      return false;
    }
    pinOriginalFields(entry);
    try {
      sendEntry(entry, List.of());
    } catch (IOException e) {
      if (isOutage(e) || isGatewayFailure(e)) {
        throw e;
      }
      return false;
    }
    return true;
  }

  private boolean sendEntryAhead(JsonNode entry) throws IOException, InterruptedException {
    if (!sendProbe(entry)) {
      return false;
    }
    sentAhead.add(Position.of(entry));
    acceptedProbes.add(entry);
    return true;
  }

  /** An entry that a restore has removed is still sent, as this may be its only copy. */
  private boolean isObsolete(JsonNode entry) throws IOException, InterruptedException {
    return !entry.path("kind").asText().equals("deleted")
        && inbox
            .findEntry(Position.of(entry))
            .filter(current -> !isForwardable(current))
            .isPresent();
  }

  /** Returns whether {@code failure} is transient, and cannot depend on the request's content. */
  static boolean isOutage(IOException failure) {
    return failure instanceof ApiException answer
        ? answer.isTransient()
            && (answer.getStatus() < HttpStatus.SC_SERVER_ERROR
                || answer.getStatus() == HttpStatus.SC_SERVICE_UNAVAILABLE
                || answer.getStatus() == HttpStatus.SC_NETWORK_AUTHENTICATION_REQUIRED
                || !answer.getRetryDelay().isZero())
        : failure instanceof ConnectException
            || failure instanceof ConnectTimeoutException
            || failure instanceof NoRouteToHostException
            || failure instanceof UnknownHostException
            || failure instanceof SSLHandshakeException;
  }

  /** Returns whether the server may have saved a request despite {@code failure}. */
  private static boolean mayHaveSucceeded(Throwable failure) {
    boolean uncertain =
        failure instanceof ApiException answer
            ? answer.getStatus() >= HttpStatus.SC_SERVER_ERROR
                && answer.getStatus() != HttpStatus.SC_SERVICE_UNAVAILABLE
                && answer.getStatus() != HttpStatus.SC_NETWORK_AUTHENTICATION_REQUIRED
            : failure instanceof IOException networkError && !isOutage(networkError);
    return uncertain || Stream.of(failure.getSuppressed()).anyMatch(EntrySender::mayHaveSucceeded);
  }

  private boolean isServerResponding() {
    try {
      int status = system.readHeadStatus();
      return status == HttpStatus.SC_NOT_IMPLEMENTED || !ApiException.isTransientStatus(status);
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isGatewayFailure(IOException failure) {
    return failure instanceof ApiException answer
        && (answer.getStatus() == HttpStatus.SC_BAD_GATEWAY
            || answer.getStatus() == HttpStatus.SC_GATEWAY_TIMEOUT);
  }

  /** The attempts of one request. */
  private final class Attempts implements Retrier.Operation<Result> {
    private final JsonNode entry;
    private final IORunnable request;
    private int conflictCount;
    private int failureCount;

    Attempts(JsonNode entry, IORunnable request) {
      this.entry = entry;
      this.request = request;
    }

    @Override
    public Result run() throws IOException, InterruptedException {
      // The check precedes the attempt, so an outage that has ended by then causes no probe.
      boolean mayProbe =
          failureCount + 1 >= ATTEMPTS_BEFORE_PROBE
              && ((failureCount + 1) % FORCED_PROBE_INTERVAL == 0 || isServerResponding());
      for (int repeatCount = 0; !isObsolete(entry); repeatCount++) {
        try {
          request.run();
          return Result.ACCEPTED;
        } catch (IOException e) {
          if (e instanceof ApiException answer && !answer.isTransient()) {
            return classifyRefusal(answer);
          }
          cursor.savePosition();
          failureCount = isOutage(e) ? 0 : failureCount + 1;
          if (failureCount < ATTEMPTS_BEFORE_PROBE
              || (repeatCount == 0 && !(mayProbe && probeLaterEntries(Position.of(entry))))) {
            if (failureCount > 0) {
              failureListener.handleEntry(entry);
            }
            throw e;
          } else if (repeatCount == ATTEMPTS_AFTER_PROBE) {
            // An outage may have resumed since the probe was accepted.
            if (!sendProbe(acceptedProbes.getLast())) {
              throw e;
            }
            return Result.fromFailure(e);
          }
        }
      }
      return Result.OBSOLETE;
    }

    private Result classifyRefusal(ApiException answer) throws IOException {
      if (answer.getStatus() == HttpStatus.SC_CONFLICT && ++conflictCount < CONFLICT_ATTEMPTS) {
        throw new IOException(answer.getMessage(), answer);
      } else if (!system.isEntryRefused(entry, answer)) {
        throw answer;
      }
      return Result.fromFailure(answer);
    }
  }
}
