package org.vikela.core.message.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.attachment.AttachmentRequest;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Takes each {@link AttachmentRequest} toward its note's sender, and floods that village.
 *
 * <p>The content is the MAC's first 4 bytes, the destination's {@link Announcement}, the message id
 * in 8 bytes, the mask in 4, and a MAC of those three under a key of sender and destination. It
 * starts like the content of {@link ResetNotices}, and has the same age.
 *
 * <p>An own request that would push an earlier one out of the log is deferred, until that one has
 * reached its sender or has travelled for {@link #TRAVEL_MICROS}.
 */
final class AttachmentRequests implements Topic {
  private static final Table TABLE = new Table(49, "attachment_request");

  /** A key is the sender's index and the message id, and a row has the mask. */
  private static final Table DEFERRED_TABLE = new Table(1065, "deferred_attachment_request");

  private static final int MAX_REQUESTS = 4_096;
  private static final long TRAVEL_MICROS = Micros.DAY;
  private static final long MIN_RETRY_MICROS = Micros.SECOND;
  private static final long MAX_RETRY_MICROS = 10 * Micros.MINUTE;
  private static final int MAC_BYTES = 16;
  private static final String KEY_PURPOSE = "vikela attachment request";

  private final RumorLog log;
  private final Membership membership;
  private final ResetNotices notices;
  private final Outbox outbox;
  private final ChangeQueue changes;
  private final Transaction transaction;
  private final Incarnations incarnations;
  private final Timers.Timer retryTimer;
  private final Deque<AttachmentRequest> deferred = new ArrayDeque<>();
  private long retryMicros = MIN_RETRY_MICROS;

  AttachmentRequests(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      ResetNotices notices,
      Outbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, TABLE, MAX_REQUESTS);
    this.membership = membership;
    this.notices = notices;
    this.outbox = outbox;
    this.changes = changes;
    this.incarnations = incarnations;
    transaction = kernel.getTransaction();
    retryTimer = kernel.getTimers().createTimer(this::issueDeferred);
    transaction.getCommitted().scan(DEFERRED_TABLE, this::loadDeferred);
    if (!deferred.isEmpty()) {
      retryTimer.scheduleAfter(retryMicros);
    }
  }

  @Override
  public int getCode() {
    return 4;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor rumor) {
    return !rumor.hasArrived();
  }

  @Override
  public boolean shouldForward(Rumor rumor, Member peer, PeerRoute route) {
    return Topic.leadsToVillageOf(membership.findMember(rumor.getTarget()), peer, route);
  }

  @Override
  public void writeAge(Rumor rumor, ByteWriter writer) {
    notices.writeAge(rumor, writer);
  }

  @Override
  public int readAgeSeconds(ByteReader reader) {
    return notices.readAgeSeconds(reader);
  }

  @Override
  public void accept(Rumor rumor, int ageSeconds) {
    ByteReader content = new ByteReader(rumor.getContent());
    content.readInt();
    Announcement announcement = Announcement.read(content);
    AttachmentRequest request =
        new AttachmentRequest(rumor.getTarget(), content.readLong(), content.readInt());
    Member destination = membership.findMember(announcement.deviceIndex());
    if (destination == null) {
      return;
    }
    notices.acceptAnnouncement(announcement, ageSeconds);
    if (request.sender() == membership.getSelf().index()) {
      if (!MessageDigest.isEqual(
          encodeRequest(request, announcement, destination), rumor.getContent())) {
        return;
      }
      outbox.resumeAttachments(request, announcement);
      rumor.markArrived();
    }
    if (hasSpace() && log.add(rumor)) {
      changes.addRumor(rumor);
    }
  }

  /** Starts the rumor of {@code request} for this device's present incarnation, or defers it. */
  void issueRequest(AttachmentRequest request) {
    if (hasSpace()) {
      startRumor(request);
      return;
    }
    deferred.add(request);
    transaction.put(
        DEFERRED_TABLE,
        encodeKey(request),
        new ByteWriter().writeInt(request.completeMask()).toByteArray());
    retryMicros = MIN_RETRY_MICROS;
    retryTimer.scheduleAfter(retryMicros);
  }

  private void issueDeferred() {
    retryMicros = hasSpace() ? MIN_RETRY_MICROS : Math.min(MAX_RETRY_MICROS, 2 * retryMicros);
    while (!deferred.isEmpty() && hasSpace()) {
      AttachmentRequest request = deferred.remove();
      transaction.delete(DEFERRED_TABLE, encodeKey(request));
      startRumor(request);
    }
    if (!deferred.isEmpty()) {
      retryTimer.scheduleAfter(retryMicros);
    }
  }

  private boolean hasSpace() {
    return log.listDroppedByNext().stream().noneMatch(this::isOwnAndTravelling);
  }

  private boolean isOwnAndTravelling(Rumor rumor) {
    ByteReader content = new ByteReader(rumor.getContent());
    content.readInt();
    Announcement announcement = Announcement.read(content);
    return announcement.deviceIndex() == membership.getSelf().index()
        && announcement.incarnation() == incarnations.getIncarnation(membership.getSelf())
        && !rumor.hasArrived()
        && !rumor.isKnownBy(rumor.getTarget())
        && log.getAgeMicros(rumor) < TRAVEL_MICROS;
  }

  private void startRumor(AttachmentRequest request) {
    Member sender = membership.findMember(request.sender());
    if (sender != null) {
      byte[] content = encodeRequest(request, incarnations.getOwnAnnouncement(), sender);
      Rumor rumor = new Rumor(content, sender.index(), true);
      log.addAgain(rumor);
      changes.addRumor(rumor);
    }
  }

  private void loadDeferred(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(key);
    deferred.add(
        new AttachmentRequest(
            reader.readBounded(Member.MAX_VERSION),
            reader.readLong(),
            new ByteReader(row).readInt()));
  }

  private static byte[] encodeKey(AttachmentRequest request) {
    return new ByteWriter()
        .writeVarint(request.sender())
        .writeLong(request.messageId())
        .toByteArray();
  }

  private byte[] encodeRequest(AttachmentRequest request, Announcement announcement, Member peer) {
    byte[] claim =
        announcement
            .write(new ByteWriter())
            .writeLong(request.messageId())
            .writeInt(request.completeMask())
            .toByteArray();
    byte[] key =
        Hashes.computeHmac(
            membership.getPrivateKeys().getSharedSecret(membership.getKeys(peer)),
            KEY_PURPOSE.getBytes(UTF_8));
    byte[] mac = Hashes.computeHmac(key, claim);
    return new ByteWriter()
        .writeRaw(mac, 0, Integer.BYTES)
        .writeRaw(claim)
        .writeRaw(mac, 0, MAC_BYTES)
        .toByteArray();
  }
}
