package org.vikela.core.message.note;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Encrypts notes end to end with HPKE in auth mode. Consecutive notes of a stream are the messages
 * of one context, numbered by their sequence. Contexts live on the heap only, which a reboot or a
 * failed commit discards, so no nonce is used twice. A receipt is a secret exported from the
 * context, and takes no space in the note.
 *
 * <p>Everything before the ciphertext is associated data. A sender starts a new context when its
 * last has expired, and at each multiple of {@link IdPrefix#MAX_NOTES_PER_KEY}. The export label is
 * {@code receipt N}, with the sequence in decimal.
 */
public final class NoteCipher {
  static final String RECEIPT_PURPOSE = "receipt ";

  private static final long CONTEXT_LIFETIME_MICROS = 30 * Micros.DAY;
  private static final int MAX_CONTEXTS = 4_096;

  private record Encapsulation(byte[] ephemeralKey, HpkeContext context, long expiryMicros) {}

  /** Determines the two long-term keys of a context. */
  private record ContextId(StreamId stream, int keyGeneration) {}

  private final Kernel kernel;
  private final Membership membership;

  private final Map<ContextId, Encapsulation> outbound = new HashMap<>();
  private final Map<ContextId, Encapsulation> inbound = new HashMap<>();

  /** A decrypted note: its receipt, and its envelope as bytes and decoded. */
  public record Plaintext(byte[] receipt, byte[] encoded, NoteEnvelope envelope) {}

  public NoteCipher(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
  }

  /** Seals a note whose sequence is higher than that of every earlier call for its stream. */
  public SealedNote seal(NoteHeader header, Member destination, byte[] content) {
    ContextId id = new ContextId(header.stream(), getKeyGeneration(destination));
    Encapsulation current = outbound.get(id);
    if (current == null
        || isExpired(current)
        || header.sequence() % IdPrefix.MAX_NOTES_PER_KEY == 0) {
      current = encapsulate(membership.getKeys(destination));
      putBounded(outbound, id, current);
    }
    return sealWith(current, header, destination, content);
  }

  /** Seals a note with any sequence, under a context of its own. */
  public SealedNote sealAlone(NoteHeader header, Member destination, byte[] content) {
    return sealWith(encapsulate(membership.getKeys(destination)), header, destination, content);
  }

  private static int getKeyGeneration(Member destination) {
    return destination.facility() == null ? 0 : destination.facility().keyGeneration();
  }

  private SealedNote sealWith(
      Encapsulation current, NoteHeader unkeyed, Member destination, byte[] envelope) {
    NoteHeader header = FacilityFields.addKeyGeneration(unkeyed, getKeyGeneration(destination));
    byte[] receipt = exportReceipt(current, header);
    byte[] content =
        destination.isFacility()
            ? NoteSignature.signEnvelope(membership.getPrivateKeys(), header, receipt, envelope)
            : envelope;
    ReceiptHash hash = ReceiptHash.compute(receipt);
    byte[] associated =
        header
            .write(hash.writeDigest(new ByteWriter()).writeRaw(current.ephemeralKey()))
            .toByteArray();
    byte[] bytes =
        Arrays.copyOf(associated, associated.length + content.length + HpkeContext.TAG_BYTES);
    try {
      Cipher cipher = current.context().createCipher(Cipher.ENCRYPT_MODE, header.sequence());
      cipher.updateAAD(associated);
      cipher.doFinal(content, 0, content.length, bytes, associated.length);
      return new SealedNote(hash, header, bytes, associated.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /**
   * Returns null unless {@code sender} sealed exactly this well-formed note for this handset, or
   * for a facility key that it has.
   */
  public @Nullable Plaintext open(SealedNote note, Member sender) {
    byte[] ephemeralKey = note.getKey();
    try {
      StreamId stream = note.header().stream();
      ContextId id = new ContextId(stream, FacilityFields.readFrom(note.header()).keyGeneration());
      Encapsulation cached = inbound.get(id);
      if (cached != null && Arrays.equals(cached.ephemeralKey(), ephemeralKey)) {
        return openWith(cached, note, sender);
      }
      for (PrivateKeys keys :
          isPersonal(note)
              ? List.of(membership.getPrivateKeys())
              : membership.listFacilityKeys(stream.destination(), id.keyGeneration())) {
        Encapsulation current = decapsulate(ephemeralKey, keys, membership.getKeys(sender));
        Plaintext plaintext = openWith(current, note, sender);
        if (plaintext != null) {
          putBounded(inbound, id, current);
          return plaintext;
        }
      }
      return null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private boolean isPersonal(SealedNote note) {
    return note.header().stream().destination() == membership.getSelf().index();
  }

  private @Nullable Plaintext openWith(Encapsulation current, SealedNote note, Member sender) {
    byte[] bytes = note.bytes();
    try {
      Cipher cipher = current.context().createCipher(Cipher.DECRYPT_MODE, note.header().sequence());
      cipher.updateAAD(bytes, 0, note.associatedBytes());
      byte[] content =
          cipher.doFinal(bytes, note.associatedBytes(), bytes.length - note.associatedBytes());
      byte[] receipt = exportReceipt(current, note.header());
      // Parsing the extension here lets the inbox rely on it.
      boolean valid =
          !note.header().listPredecessors().isEmpty()
              && ReceiptHash.compute(receipt).equals(note.hash())
              && (isPersonal(note)
                  || NoteSignature.isSignedBy(
                      membership.getKeys(sender), note.header(), receipt, content));
      return valid
          ? new Plaintext(receipt, content, NoteEnvelope.decode(new ByteReader(content)))
          : null;
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  /** Forgets the contexts that seal no more notes, so that this handset cannot open those notes. */
  public void dropExpiredContexts() {
    outbound.values().removeIf(this::isExpired);
  }

  private Encapsulation encapsulate(PublicKeys destination) {
    byte[] destinationKey = destination.agreementKey();
    byte[] ephemeralPrivateKey = kernel.getEntropy().nextBytes(PublicKeys.KEY_BYTES);
    byte[] ephemeralKey = new byte[PublicKeys.KEY_BYTES];
    X25519.generatePublicKey(ephemeralPrivateKey, 0, ephemeralKey, 0);
    HpkeContext context =
        new HpkeContext(
            concatenate(
                PrivateKeys.computeAgreement(ephemeralPrivateKey, destinationKey),
                membership.getPrivateKeys().getSharedSecret(destination)),
            concatenate(
                ephemeralKey,
                destinationKey,
                membership.getPrivateKeys().getPublicKeys().agreementKey()));
    return new Encapsulation(
        ephemeralKey, context, kernel.getClock().getAgeMicros() + CONTEXT_LIFETIME_MICROS);
  }

  private static Encapsulation decapsulate(
      byte[] ephemeralKey, PrivateKeys keys, PublicKeys sender) {
    HpkeContext context =
        new HpkeContext(
            concatenate(
                PrivateKeys.computeAgreement(keys.getAgreementKey(), ephemeralKey),
                keys.getSharedSecret(sender)),
            concatenate(ephemeralKey, keys.getPublicKeys().agreementKey(), sender.agreementKey()));
    return new Encapsulation(ephemeralKey, context, Long.MAX_VALUE);
  }

  private boolean isExpired(Encapsulation encapsulation) {
    return encapsulation.expiryMicros() <= kernel.getClock().getAgeMicros();
  }

  private static void putBounded(
      Map<ContextId, Encapsulation> cache, ContextId key, Encapsulation value) {
    if (cache.size() >= MAX_CONTEXTS) {
      cache.clear();
    }
    cache.put(key, value);
  }

  private static byte[] exportReceipt(Encapsulation encapsulation, NoteHeader header) {
    byte[] secret =
        encapsulation
            .context()
            .exportSecret(RECEIPT_PURPOSE + header.sequence(), ReceiptHash.SECRET_BYTES);
    return ReceiptHash.createReceipt(
        IdPrefix.create(encapsulation.ephemeralKey(), header.sequence()), secret);
  }

  private static byte[] concatenate(byte[]... parts) {
    ByteWriter writer = new ByteWriter();
    for (byte[] part : parts) {
      writer.writeRaw(part);
    }
    return writer.toByteArray();
  }
}
