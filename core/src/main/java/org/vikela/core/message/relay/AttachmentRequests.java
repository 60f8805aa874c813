package org.vikela.core.message.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.attachment.AttachmentRequest;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.incarnation.Announcement;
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
 */
final class AttachmentRequests implements Topic {
  private static final Table TABLE = new Table(49, "attachment_request");
  private static final int MAX_REQUESTS = 4_096;
  private static final int MAC_BYTES = 16;
  private static final String KEY_PURPOSE = "vikela attachment request";

  private final RumorLog log;
  private final Membership membership;
  private final ResetNotices notices;
  private final Outbox outbox;
  private final ChangeQueue changes;

  AttachmentRequests(
      Kernel kernel,
      Membership membership,
      ResetNotices notices,
      Outbox outbox,
      ChangeQueue changes) {
    log = new RumorLog(kernel, TABLE, MAX_REQUESTS);
    this.membership = membership;
    this.notices = notices;
    this.outbox = outbox;
    this.changes = changes;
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
    if (log.add(rumor)) {
      changes.addRumor(rumor);
    }
  }

  /** Starts the rumor of {@code request} for this device's own {@code announcement}. */
  void issueRequest(AttachmentRequest request, Announcement announcement) {
    Member sender = membership.findMember(request.sender());
    if (sender != null) {
      Rumor rumor = new Rumor(encodeRequest(request, announcement, sender), sender.index(), true);
      log.addAgain(rumor);
      changes.addRumor(rumor);
    }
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
