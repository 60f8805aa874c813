package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.vikela.core.cache.Demand;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** The app's requests. Each ends exactly once, in the commit that stores its final state. */
public final class Requests {
  static final int MAX_OPEN_COUNT = 1_024;

  private static final int MAX_ENDED_COUNT = 8_192;

  /** By SHA-256: the state, opening time and expiry of each request. */
  private static final Table TABLE = new Table(36, "file_request");

  /** Absent from a migrated row, which precedes every recorded outage. */
  private static final int RENEWED_TAG = 1;

  /** Present if a withdrawal or replacement has deleted the delivered file. */
  private static final int RETRACTED_TAG = 2;

  /** A delivered file is not evicted for this long, so that the app can read it. */
  private static final long DELIVERY_HOLD_MICROS = Micros.DAY;

  /** An import that stores no chunk for this long was interrupted. */
  private static final long IMPORT_TIMEOUT_MICROS = Micros.MINUTE;

  /**
   * Times are values of the age clock. The expiry of an ended request is when it ended.
   *
   * @param renewedMicros when the expiry was set; downtime after this brings it forward
   */
  private record Request(
      RequestState state,
      long openedMicros,
      long expiryMicros,
      long renewedMicros,
      boolean retracted) {
    Request(RequestState state, long openedMicros, long expiryMicros, long renewedMicros) {
      this(state, openedMicros, expiryMicros, renewedMicros, false);
    }
  }

  private final Kernel kernel;
  private final Catalog catalog;
  private final int ownIndex;
  private final Transaction transaction;
  private final DeviceClock clock;
  private final Timers.Timer expiryTimer;
  private final Map<FileId, Request> openRequests = new LinkedHashMap<>();
  private final Map<FileId, Request> endedRequests = new LinkedHashMap<>();

  /** By open request that a title file serves: the age clock at which the import times out. */
  private final Map<FileId, Long> importDeadlines = new HashMap<>();

  private final Runnable byteAuditor = this::auditReceivedBytes;
  private long unauditedBytes;

  Requests(Kernel kernel, Catalog catalog, int ownIndex) {
    this.kernel = kernel;
    this.catalog = catalog;
    this.ownIndex = ownIndex;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    expiryTimer = kernel.getTimers().createTimer(this::expireRequests);
    kernel.addAgeListener(this::scheduleExpiry);
    transaction.getCommitted().scan(TABLE, this::loadRequest);
    if (kernel.isFencedAtBoot()) {
      openRequests.forEach(this::auditOpening);
    }
    scheduleExpiry();
  }

  boolean isOpen(FileId id) {
    return !openRequests.isEmpty() && openRequests.containsKey(id);
  }

  public Set<FileId> getOpenIds() {
    return Collections.unmodifiableSet(openRequests.keySet());
  }

  /** Records whether a title file will supply more of the open request for {@code id}. */
  public void setImporting(FileId id, boolean importing) {
    if (importing && isOpen(id)) {
      importDeadlines.put(id, clock.getAgeMicros() + IMPORT_TIMEOUT_MICROS);
    } else {
      importDeadlines.remove(id);
    }
  }

  /** Returns the age clock at which the next import times out, or {@code Long.MAX_VALUE}. */
  public long getNextImportDeadline() {
    return importDeadlines.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  /** Ends the imports that have timed out, and returns whether there were any. */
  public boolean expireImports() {
    return importDeadlines.values().removeIf(deadline -> deadline <= clock.getAgeMicros());
  }

  public boolean isImporting(FileId id) {
    return !importDeadlines.isEmpty()
        && clock.getAgeMicros() < importDeadlines.getOrDefault(id, Long.MIN_VALUE);
  }

  /** Returns the open requests for titles in the catalog, the oldest first, except imports. */
  List<Demand> listDemands() {
    List<Demand> demands = new ArrayList<>();
    openRequests.forEach(
        (id, request) -> {
          Title title = catalog.findTitle(id);
          if (title != null && !isImporting(id)) {
            demands.add(
                Demand.createOwn(
                    title.getSlot(),
                    title.getKey(),
                    ownIndex,
                    clock.getAgeMicros() - request.openedMicros(),
                    getDueMicros(request) - clock.getAgeMicros()));
          }
        });
    return demands;
  }

  /** Ends the open request for {@code id}, and returns whether there was one. */
  public boolean endRequest(FileId id, RequestState state) {
    importDeadlines.remove(id);
    Request request = openRequests.remove(id);
    if (request == null) {
      return false;
    }
    if (endedRequests.size() >= MAX_ENDED_COUNT) {
      deleteOldestEnded();
    }
    saveRequest(
        id,
        new Request(state, request.openedMicros(), clock.getAgeMicros(), request.renewedMicros()));
    transaction.audit(new FileEvent.RequestEnded(id, state));
    return true;
  }

  /** Returns whether the app is waiting for {@code id}, or has just been told that it arrived. */
  boolean isHeldForApp(FileId id) {
    Request ended = endedRequests.get(id);
    return ended == null
        ? isOpen(id)
        : ended.state() == RequestState.COMPLETE
            && clock.getAgeMicros() < ended.expiryMicros() + DELIVERY_HOLD_MICROS;
  }

  /**
   * Records that a retraction, which a cut may suspend, has deleted the file if it was delivered.
   */
  void markDeliveryRetracted(FileId id) {
    setRetracted(id, true);
  }

  /** Clears the mark of {@link #markDeliveryRetracted}, and returns whether it was set. */
  boolean takeRetractedDelivery(FileId id) {
    return setRetracted(id, false);
  }

  private boolean setRetracted(FileId id, boolean retracted) {
    Request ended = endedRequests.get(id);
    if (ended == null || ended.state() != RequestState.COMPLETE || ended.retracted() == retracted) {
      return false;
    }
    saveRequest(
        id,
        new Request(
            ended.state(),
            ended.openedMicros(),
            ended.expiryMicros(),
            ended.renewedMicros(),
            retracted));
    return true;
  }

  Set<FileId> getEndedIds() {
    return Collections.unmodifiableSet(endedRequests.keySet());
  }

  RequestState getState(FileId id) {
    Request request = openRequests.getOrDefault(id, endedRequests.get(id));
    return request == null ? RequestState.NONE : request.state();
  }

  /** Opens a request, or gives the open one the later of the two expiries. */
  void openRequest(FileId id, long ttlMicros) {
    Request previous = openRequests.get(id);
    if (previous == null && openRequests.size() >= MAX_OPEN_COUNT) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NO_SPACE,
          "the limit of " + MAX_OPEN_COUNT + " open requests is reached; cancel one first");
    }
    long nowMicros = clock.getAgeMicros();
    Request request =
        previous == null
            ? new Request(RequestState.OPEN, nowMicros, nowMicros + ttlMicros, nowMicros)
            : new Request(
                RequestState.OPEN,
                previous.openedMicros(),
                Math.max(getDueMicros(previous), nowMicros + ttlMicros),
                nowMicros);
    endedRequests.remove(id);
    importDeadlines.remove(id);
    saveRequest(id, request);
    auditOpening(id, request);
    kernel.requestAnchors();
  }

  /** Ends the open request for {@code id}, and gives its remaining time to {@code successorId}. */
  void redirectRequest(FileId id, FileId successorId) {
    long dueMicros = getDueMicros(Objects.requireNonNull(openRequests.get(id)));
    endRequest(id, RequestState.REPLACED);
    openRequest(successorId, Math.max(1, dueMicros - clock.getAgeMicros()));
  }

  void countReceivedBytes(FileId id, long byteCount) {
    if (isOpen(id)) {
      unauditedBytes += byteCount;
      transaction.runBeforeNextCommit(byteAuditor);
    }
  }

  private void auditReceivedBytes() {
    transaction.audit(new FileEvent.RequestedBytesReceived(unauditedBytes));
    unauditedBytes = 0;
  }

  private void auditOpening(FileId id, Request request) {
    transaction.audit(
        new FileEvent.RequestOpened(id, Math.max(0, getDueMicros(request) - clock.getAgeMicros())));
  }

  private void loadRequest(byte[] key, byte[] row) {
    indexRequest(FileId.fromBytes(key), decodeRequest(row));
  }

  private static Request decodeRequest(byte[] row) {
    ByteReader reader = new ByteReader(row);
    RequestState state = RequestState.valueOf(reader.readString());
    long openedMicros = reader.readVarint();
    long expiryMicros = reader.readVarint();
    FieldReader fields = new FieldReader(reader);
    return new Request(
        state,
        openedMicros,
        expiryMicros,
        fields.getVarint(RENEWED_TAG, 0),
        fields.hasField(RETRACTED_TAG));
  }

  private void saveRequest(FileId id, Request request) {
    ByteWriter row = new ByteWriter().writeString(request.state().name());
    row.writeVarint(request.openedMicros()).writeVarint(request.expiryMicros());
    new FieldWriter(row)
        .writeVarint(RENEWED_TAG, request.renewedMicros())
        .writeNonZero(RETRACTED_TAG, request.retracted() ? 1 : 0);
    transaction.put(TABLE, id.toBytes(), row.toByteArray());
    indexRequest(id, request);
    scheduleExpiry();
  }

  private void indexRequest(FileId id, Request request) {
    (request.state() == RequestState.OPEN ? openRequests : endedRequests).put(id, request);
  }

  private void deleteOldestEnded() {
    FileId oldest =
        Collections.min(
                endedRequests.entrySet(),
                Comparator.comparingLong(entry -> entry.getValue().openedMicros()))
            .getKey();
    endedRequests.remove(oldest);
    transaction.delete(TABLE, oldest.toBytes());
  }

  private void expireRequests() {
    new LinkedHashMap<>(openRequests)
        .forEach(
            (id, request) -> {
              if (getDueMicros(request) <= clock.getAgeMicros()) {
                endRequest(id, RequestState.EXPIRED);
              }
            });
    scheduleExpiry();
  }

  private long getDueMicros(Request request) {
    return request.expiryMicros()
        - clock.getProvenOutageSeconds(request.renewedMicros()) * Micros.SECOND;
  }

  private void scheduleExpiry() {
    expiryTimer.scheduleAtAge(
        openRequests.values().stream().mapToLong(this::getDueMicros).min().orElse(Long.MAX_VALUE));
  }
}
