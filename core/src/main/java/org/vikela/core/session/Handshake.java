package org.vikela.core.session;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Mutual authentication of one link. Each end sends a {@link Hello}, then an encrypted confirmation
 * under a key derived from the pair key and both hellos. The responder confirms first, so the
 * initiator's third frame can already be followed by data.
 */
final class Handshake {
  /** Asks the initiator to repeat its hello with its roster entry. */
  private static final byte[] ENTRY_REQUEST = {0};

  /** What every handshake of a device uses. */
  record Context(Kernel kernel, Membership membership, PeerRecords peers) {}

  /** The claimed peer and the ciphers that only that peer can match. */
  record Keys(
      Member peer,
      int peerRosterVersion,
      PeerRecords.PeerRecord record,
      FrameCipher outbound,
      FrameCipher inbound,
      long sessionId) {}

  /** An authenticated peer. */
  record Result(Keys keys, long peerIncarnation) {}

  private final Context context;
  private final Membership membership;
  private final Link link;
  private byte[] ownHello = new byte[0];
  private boolean entryRequested;
  private @Nullable Keys keys;

  Handshake(Context context, Link link) {
    this.context = context;
    this.link = link;
    membership = context.membership();
    if (link.isInitiator()) {
      sendHello(false);
    }
  }

  /** Returns the result once {@code frame} completes the handshake. */
  @Nullable Result onFrame(byte[] frame) {
    if (keys != null) {
      return readConfirmation(keys, frame);
    }
    if (link.isInitiator() && !entryRequested && Arrays.equals(frame, ENTRY_REQUEST)) {
      entryRequested = true;
      sendHello(true);
    } else {
      readHello(frame);
    }
    return null;
  }

  private void sendHello(boolean withEntry) {
    Member self = membership.getSelf();
    byte[] nonce = context.kernel().getEntropy().nextBytes(Hello.NONCE_BYTES);
    RosterEntry entry = withEntry ? membership.getRoster().getLog().getEntry(self.version()) : null;
    ownHello =
        new Hello(self.index(), self.version(), membership.getVersion(), nonce, entry).encode();
    link.enqueue(new Frame(ownHello, 0, 0));
  }

  private void readHello(byte[] frame) {
    Hello hello = Hello.decode(frame);
    if (hello.entry() != null) {
      membership.acceptEntry(hello.entry());
    }
    Member peer = membership.findMember(hello.index());
    if ((peer == null || peer.version() < hello.entryVersion())
        && !link.isInitiator()
        && !entryRequested) {
      entryRequested = true;
      link.enqueue(new Frame(ENTRY_REQUEST, 0, 0));
      return;
    }
    if (peer == null
        || peer.revoked()
        || peer.version() != hello.entryVersion()
        || peer.index() == membership.getSelf().index()) {
      throw new MalformedDataException(
          "device index " + hello.index() + " is not an enrolled peer");
    }
    if (link.isInitiator()) {
      keys = deriveKeys(peer, hello, new ByteWriter().writeBytes(ownHello).writeBytes(frame));
    } else {
      sendHello(hello.rosterVersion() < membership.getSelf().version());
      keys = deriveKeys(peer, hello, new ByteWriter().writeBytes(frame).writeBytes(ownHello));
      sendConfirmation(keys);
    }
  }

  private Keys deriveKeys(Member peer, Hello hello, ByteWriter transcript) {
    PeerRecords.PeerRecord record = context.peers().load(peer);
    byte[] sessionKey = Hashes.computeHmac(record.pairKey(), transcript.toByteArray());
    return new Keys(
        peer,
        hello.rosterVersion(),
        record,
        new FrameCipher(sessionKey, link.isInitiator()),
        new FrameCipher(sessionKey, !link.isInitiator()),
        new ByteReader(Hashes.computeSha256(sessionKey)).readLong());
  }

  private void sendConfirmation(Keys derived) {
    ByteWriter confirmation = new ByteWriter().writeVarint(context.kernel().getIncarnation());

    link.enqueue(new Frame(derived.outbound().encrypt(confirmation.toByteArray()), 0, 0));
  }

  private Result readConfirmation(Keys derived, byte[] frame) {
    ByteReader reader = new ByteReader(derived.inbound().decrypt(frame));
    Member peer = derived.peer();
    long incarnation = reader.readVarint();
    if (Member.getGenerationOf(incarnation) != peer.generation()
        || !peer.equals(membership.findMember(peer.index()))) {
      throw new MalformedDataException("incarnation " + incarnation + " does not match the roster");
    }

    if (link.isInitiator()) {
      sendConfirmation(derived);
    }
    context.peers().save(peer, derived.record());
    return new Result(derived, incarnation);
  }
}
