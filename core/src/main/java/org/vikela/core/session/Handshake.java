package org.vikela.core.session;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.EntrySet;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.LinkClass;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Mutual authentication of one link: an {@link Offer}, the responder's {@link Hello}, then the
 * initiator's, which data may follow at once.
 *
 * <p>The responder names itself first, so it answers only an offer under its own newest group key.
 * To any other it replies with its own offer, under the older of the two keys. The device with the
 * newer key thus becomes the initiator, and can tell a withdrawn handset without naming itself.
 *
 * <p>Each frame starts with its code. The offer (67 bytes) has Noise message 1 with a version
 * range, the response (about 130) has message 2 with a version range and a hello, and the
 * confirmation (about 100) has message 3 with a hello. A withdrawn responder gets only its roster
 * entry and, if it offers its notes, who may copy them ({@link Recoveries}). The initiator uses a
 * throwaway key, unless it opens a recovery session. A replayed offer gets a response that only its
 * original sender could read.
 */
final class Handshake {
  static final int OFFER = 1;
  static final int RESPONSE = 2;
  static final int CONFIRMATION = 3;

  private static final VersionRange VERSIONS = new VersionRange(4, 4);

  /** One under the own key, and one under the peer's older key. */
  private static final int MAX_OFFER_COUNT = 2;

  private static final int MAX_ENTRY_BYTES = 48 << 10;

  /** An authenticated peer. Both ends are enrolled, unless {@code isRecovery}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Result(Member peer, byte[] peerKey, Hello hello, SessionKeys keys, boolean isRecovery) {}

  private final Kernel kernel;
  private final Membership membership;
  private final Link link;
  private @Nullable NoiseExchange exchange;
  private int offerCount;

  /** The next responder's exchange, if {@link #prepareFrame} has started it. */
  private @Nullable NoiseExchange preparedResponder;

  Handshake(Kernel kernel, Membership membership, Link link) {
    this.kernel = kernel;
    this.membership = membership;
    this.link = link;
    if (link.isInitiator()) {
      sendOffer(GroupCipher.NEWER_GENERATION);
    }
  }

  /**
   * Adds to {@code tasks} the responder's curve operations for {@code frame}, which {@link
   * #onFrame} must get after they have run. A stranger's offer causes none.
   */
  void prepareFrame(byte[] frame, List<Runnable> tasks) {
    ByteReader reader = new ByteReader(frame);
    int code = reader.hasRemaining() ? reader.readByte() : 0;
    if (code == CONFIRMATION && exchange != null && !exchange.isInitiator()) {
      exchange.prepareRead(reader.readRaw(reader.getRemainingBytes()), tasks);
    } else if (code == OFFER && exchange == null && preparedResponder == null) {
      byte[] message;
      try {
        message = Offer.decode(reader, membership.getGroupCipher()).noiseMessage();
      } catch (ProtocolException reportedByOnFrame) {
        return;
      }
      preparedResponder =
          NoiseExchange.start(false, membership.getPrivateKeys(), kernel.getEntropy());
      preparedResponder.prepareResponse(message, tasks);
    }
  }

  /**
   * Returns the result once {@code frame} completes the handshake.
   *
   * @throws ProtocolException if the link must close, after the frames that are queued on it
   */
  @Nullable Result onFrame(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    int code = reader.hasRemaining() ? reader.readByte() : 0;
    NoiseExchange current = exchange;
    if (code == OFFER && (current == null || current.isInitiator())) {
      readOffer(Offer.decode(reader, membership.getGroupCipher()));
      return null;
    } else if (current == null) {
      throw Offer.createRefusal();
    } else if (code != (current.isInitiator() ? RESPONSE : CONFIRMATION)) {
      throw new MalformedDataException("unexpected handshake frame with code " + code);
    }
    ByteReader payload =
        new ByteReader(current.readMessage(reader.readRaw(reader.getRemainingBytes())));
    return current.isInitiator()
        ? readResponse(current, payload)
        : readConfirmation(current, new FieldReader(payload));
  }

  private void sendOffer(int peerGeneration) {
    if (++offerCount > MAX_OFFER_COUNT) {
      throw new ProtocolException(ProtocolError.NO_GROUP_KEY, "the peer shares no group key");
    }
    GroupCipher cipher = membership.getGroupCipher();
    byte[] message =
        startExchange(true).writeMessage(VERSIONS.write(new ByteWriter()).toByteArray());
    int generation = Math.min(peerGeneration, cipher.getGeneration());
    Offer offer =
        new Offer(
            generation,
            membership.getVersion(),
            (int) membership.getRoster().getEntrySet().getDigest(),
            message);
    sendFrame(OFFER, offer.encode(cipher, kernel.getEntropy()));
  }

  private void readOffer(Offer offer) {
    NoiseExchange responder = startExchange(false);
    VersionRange versions =
        VersionRange.read(new ByteReader(responder.readMessage(offer.noiseMessage())));
    if (VERSIONS.selectVersion(versions) == VersionRange.NO_VERSION && offerCount == 0) {
      // The caller then reports the mismatch too.
      sendOffer(offer.keyGeneration());
    }
    requireCommonVersion(versions);
    if (offer.keyGeneration() == membership.getGroupCipher().getGeneration()) {
      ByteWriter payload = VERSIONS.write(new ByteWriter());
      payload.writeRaw(encodeHello(offer.rosterVersion(), offer.rosterDigest(), List.of()));
      new FieldWriter(payload).writeBoolean(Hello.RECOVERY_OFFER_TAG, acceptsRecovery());
      sendFrame(RESPONSE, responder.writeMessage(payload.toByteArray()));
    } else {
      sendOffer(offer.keyGeneration());
    }
  }

  private Result readResponse(NoiseExchange initiator, ByteReader payload) {
    requireCommonVersion(VersionRange.read(payload));
    FieldReader fields = new FieldReader(payload);
    Hello hello = Hello.decode(fields);
    Member peer = authenticatePeer(hello, initiator.getPeerKey());
    List<RosterEntry> proof = membership.listWithdrawalProof(peer.index(), initiator.getPeerKey());
    List<Integer> facilities =
        proof.isEmpty() || !fields.getBoolean(Hello.RECOVERY_OFFER_TAG) || !isLocal()
            ? List.of()
            : Recoveries.listFacilities(membership, peer.index(), peer.generation());
    proof = new ArrayList<>(proof);
    if (!facilities.isEmpty()) {
      proof.addAll(Recoveries.listMembershipProof(membership, facilities));
    }
    if (Recoveries.isMemberOfAny(membership, facilities)) {
      List<RosterEntry> entries = new ArrayList<>(membership.listOwnEntries());
      entries.addAll(proof);
      FieldWriter request = new FieldWriter(new ByteWriter().writeRaw(encodeHello(0, 0, entries)));
      request.writeBoolean(Hello.RECOVERY_REQUEST_TAG, true);
      sendFrame(CONFIRMATION, initiator.writeMessage(request.toByteArray()));
      return new Result(peer, initiator.getPeerKey(), hello, initiator.deriveKeys(), true);
    } else if (!proof.isEmpty()) {
      initiator.discardIdentity();
      sendFrame(CONFIRMATION, initiator.writeMessage(Hello.encodeWithdrawal(limitSize(proof))));
      throw createWithdrawalError(peer);
    }
    Long peerDigest = hello.rosterDigest();
    byte[] ownHello =
        encodeHello(
            hello.rosterVersion(), peerDigest == null ? 0 : peerDigest.intValue(), List.of());
    sendFrame(CONFIRMATION, initiator.writeMessage(ownHello));
    return createResult(peer, hello, initiator);
  }

  private Result readConfirmation(NoiseExchange responder, FieldReader fields) {
    if (fields.hasField(Hello.WITHDRAWAL_TAG)) {
      membership.acceptEntries(Hello.readEntries(fields, Hello.WITHDRAWAL_TAG));
      throw createWithdrawalError(membership.getSelf());
    }
    Hello hello = Hello.decode(fields);
    Member peer = authenticatePeer(hello, responder.getPeerKey());
    List<RosterEntry> proof = membership.listWithdrawalProof(peer.index(), responder.getPeerKey());
    if (!proof.isEmpty()) {
      // This device has the entry but not yet the next group key, and the peer has a session open.
      FramePacker packer = new FramePacker(link, responder.deriveKeys().outbound());
      proof.stream()
          .sorted(Comparator.comparing(entry -> entry.getMember().isDelegated()))
          .map(RosterSync::encodeDetachedEntry)
          .forEach(message -> packer.add(new FramePacker.Message(Channel.ROSTER, message, 0, 0)));
      packer.flush(0, false, 0);
      throw createWithdrawalError(peer);
    }
    if (!fields.getBoolean(Hello.RECOVERY_REQUEST_TAG)) {
      return createResult(peer, hello, responder);
    } else if (!acceptsRecovery()) {
      throw createWithdrawalError(membership.getSelf());
    }
    return new Result(peer, responder.getPeerKey(), hello, responder.deriveKeys(), true);
  }

  private boolean acceptsRecovery() {
    return isLocal() && Recoveries.isSource(kernel, membership);
  }

  private boolean isLocal() {
    return link.getLinkClass() == LinkClass.LOCAL;
  }

  /** Returns the handset that {@code hello} names and that has {@code key}. It may be withdrawn. */
  private Member authenticatePeer(Hello hello, byte[] key) {
    membership.acceptEntries(hello.entries());
    Member peer = membership.findHandset(hello.index(), hello.incarnation(), key);
    if (peer == null) {
      throw new ProtocolException(
          ProtocolError.UNKNOWN_PEER, "the peer's key is not enrolled at index " + hello.index());
    }
    return peer;
  }

  private Result createResult(Member peer, Hello hello, NoiseExchange complete) {
    if (peer.index() == membership.getSelf().index()) {
      throw new ProtocolException(
          membership.isWithdrawn()
              ? ProtocolError.WITHDRAWN_HANDSET
              : ProtocolError.DUPLICATE_IDENTITY,
          "the peer has this device's own device_id");
    }
    return new Result(peer, complete.getPeerKey(), hello, complete.deriveKeys(), false);
  }

  /**
   * {@code peerDigest} is the low half of the digest of the peer's entries. Any {@code
   * statedEntries} are sent in place of the own ones that the peer may lack.
   */
  private byte[] encodeHello(int peerVersion, int peerDigest, List<RosterEntry> statedEntries) {
    Member self = membership.getSelf();
    EntrySet entries = membership.getRoster().getEntrySet();
    boolean isKnown =
        peerDigest == (int) entries.getDigest()
            || (peerVersion >= self.version()
                && peerDigest == (int) entries.computeDigestUpTo(peerVersion));
    return new Hello(
            self.index(),
            kernel.getIncarnation(),
            membership.getVersion(),
            !membership.canWitness(),
            entries.getDigest(),
            0,
            membership.getGroupCipher().getGeneration(),
            Channel.getVersionsByCode(link.getLinkClass()),
            limitSize(
                isKnown || !statedEntries.isEmpty() ? statedEntries : membership.listOwnEntries()))
        .encode();
  }

  /** Drops the proofs that one Noise message has no space for. */
  private static List<RosterEntry> limitSize(List<RosterEntry> entries) {
    int count = 0;
    for (int sizeBytes = 0; count < entries.size(); count++) {
      sizeBytes += entries.get(count).getEncoded().length;
      if (count > 0 && sizeBytes > MAX_ENTRY_BYTES) {
        break;
      }
    }
    return entries.subList(0, count);
  }

  private NoiseExchange startExchange(boolean initiator) {
    exchange =
        !initiator && preparedResponder != null
            ? preparedResponder
            : NoiseExchange.start(initiator, membership.getPrivateKeys(), kernel.getEntropy());
    preparedResponder = null;
    return exchange;
  }

  private void sendFrame(int code, byte[] content) {
    link.enqueue(new Frame(new ByteWriter().writeByte(code).writeRaw(content).toByteArray(), 0, 0));
  }

  private static void requireCommonVersion(VersionRange versions) {
    if (VERSIONS.selectVersion(versions) == VersionRange.NO_VERSION) {
      throw new ProtocolException(
          ProtocolError.UNSUPPORTED_VERSION,
          "the peer speaks " + versions + ", and this release " + VERSIONS);
    }
  }

  private static ProtocolException createWithdrawalError(Member handset) {
    return new ProtocolException(
        ProtocolError.WITHDRAWN_HANDSET,
        "a handset of '" + handset.enrolment().deviceId() + "' is withdrawn");
  }
}
