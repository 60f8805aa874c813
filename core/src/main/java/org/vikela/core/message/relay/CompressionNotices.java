package org.vikela.core.message.relay;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.CompressedEnvelope;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Knows which devices read a {@link CompressedEnvelope}. A roster entry can state that for a
 * handset's first incarnation. Any other, as after an upgrade from 0.5.0, signs a notice for each
 * village that sends it text. A notice travels toward that village and floods only there.
 *
 * <p>Both hold for one incarnation: release 0.5.0 refuses this store, so going back to it is a
 * reset. Forgetting a notice only leaves notes uncompressed until its weekly repeat.
 *
 * <p>Its content is the signature's first 4 bytes XOR the village index, the device, its
 * incarnation, and the signature of those two.
 */
final class CompressionNotices implements Topic {
  private static final Table NOTICE = new Table(1015, "compression_notice");

  /** Device index: the latest incarnation with a notice for this device's village. */
  private static final Table READER = new Table(1016, "compression_reader");

  private static final String PURPOSE = "vikela reads compression 1";
  private static final int MAX_NOTICES = 1_024;

  private final Kernel kernel;
  private final Membership membership;
  private final Incarnations incarnations;
  private final ChangeQueue changes;
  private final RumorLog log;

  /** Empty until the first notice, since a signature is slow. */
  private byte[] ownSignature = {};

  CompressionNotices(
      Kernel kernel, Membership membership, Incarnations incarnations, ChangeQueue changes) {
    this.kernel = kernel;
    this.membership = membership;
    this.incarnations = incarnations;
    this.changes = changes;
    log = new RumorLog(kernel, NOTICE, MAX_NOTICES);
  }

  /** Returns whether each present recipient of {@code stream} is known to read compressed notes. */
  boolean isReadByAllRecipients(StreamId stream) {
    if (membership.findFacility(stream.destination()) == null) {
      Member device = membership.findMember(stream.destination());
      return device != null && isReader(device, stream.destinationIncarnation());
    }
    List<Integer> indexes = membership.listRecipients(stream.destination());
    return !indexes.isEmpty()
        && indexes.stream()
            .map(membership::findMember)
            .allMatch(
                member -> member != null && isReader(member, incarnations.getIncarnation(member)));
  }

  /** Tells the village of the sender of {@code note}, if compression would have served it. */
  void issueNotice(AppendedNote note) {
    if (!CompressedEnvelope.endsInText(note.content().body())
        || !kernel.getPolicies().isEnabled(CompressedEnvelope.NOTICES)) {
      return;
    }
    Member self = membership.getSelf();
    Member sender = membership.findMember(note.stream().sender());
    if (sender == null || isStatedByRoster(self, kernel.getIncarnation())) {
      return;
    }
    byte[] claim = encodeClaim(self.index(), kernel.getIncarnation());
    if (ownSignature.length == 0) {
      ownSignature = membership.getPrivateKeys().sign(PURPOSE, claim);
    }
    ByteWriter content = new ByteWriter().writeInt(computeIdPrefix(ownSignature, sender));
    addNotice(
        new Rumor(
            content.writeRaw(claim).writeRaw(ownSignature).toByteArray(), sender.index(), false));
  }

  @Override
  public int getCode() {
    return 9;
  }

  @Override
  public RumorLog getLog() {
    return log;
  }

  @Override
  public boolean isSpreading(Rumor notice) {
    return true;
  }

  @Override
  public boolean shouldForward(Rumor notice, Member peer, PeerRoute route) {
    return Topic.leadsToVillageOf(membership.findMember(notice.getTarget()), peer, route);
  }

  @Override
  public void accept(Rumor notice, int ageSeconds) {
    ByteReader content = new ByteReader(notice.getContent());
    int idPrefix = content.readInt();
    int deviceIndex = content.readBounded(Member.MAX_VERSION);
    long incarnation = content.readVarint();
    byte[] signature = content.readRaw(PublicKeys.SIGNATURE_BYTES);
    Member device = membership.findMember(deviceIndex);
    Member target = membership.findMember(notice.getTarget());
    if (device == null
        || target == null
        || device.generation() != Member.getGenerationOf(incarnation)
        || idPrefix != computeIdPrefix(signature, target)
        || !membership
            .getKeys(device)
            .verify(PURPOSE, encodeClaim(deviceIndex, incarnation), signature)) {
      return;
    }
    addNotice(notice);
    if (target.villageIndex() == membership.getSelf().villageIndex()
        && incarnation > getNoticedIncarnation(deviceIndex)) {
      kernel
          .getTransaction()
          .put(READER, MessageTables.encodeKey(deviceIndex), MessageTables.encodeKey(incarnation));
    }
  }

  private void addNotice(Rumor notice) {
    if (log.add(notice)) {
      changes.addRumor(notice);
    }
  }

  private boolean isReader(Member device, long incarnation) {
    return (device.index() == membership.getSelf().index()
            && incarnation == kernel.getIncarnation())
        || isStatedByRoster(device, incarnation)
        || getNoticedIncarnation(device.index()) == incarnation;
  }

  private boolean isStatedByRoster(Member device, long incarnation) {
    return incarnation == device.getFirstIncarnation()
        && membership.getRoster().getSignedEntry(device).getKeys().readsCompressedNotes();
  }

  private long getNoticedIncarnation(int deviceIndex) {
    byte[] row = kernel.getTransaction().get(READER, MessageTables.encodeKey(deviceIndex));
    return row == null ? -1 : new ByteReader(row).readLong();
  }

  private static int computeIdPrefix(byte[] signature, Member target) {
    return new ByteReader(signature).readInt() ^ target.villageIndex();
  }

  private static byte[] encodeClaim(int deviceIndex, long incarnation) {
    return new ByteWriter().writeVarint(deviceIndex).writeVarint(incarnation).toByteArray();
  }
}
