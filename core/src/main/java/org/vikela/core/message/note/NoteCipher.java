package org.vikela.core.message.note;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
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

  private final Kernel kernel;
  private final Membership membership;
  private final byte[] privateKey;
  private final byte[] publicKey;
  private final Map<StreamId, Encapsulation> outbound = new HashMap<>();
  private final Map<Integer, Encapsulation> inboundBySenderVersion = new HashMap<>();

  /** A decrypted note: its receipt, and its envelope as bytes and decoded. */
  public record Plaintext(byte[] receipt, byte[] encoded, NoteEnvelope envelope) {}

  public NoteCipher(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    privateKey = membership.getPrivateKeys().getAgreementKey();
    publicKey = membership.getPrivateKeys().getPublicKeys().agreementKey();
  }

  /** Seals a note whose sequence is higher than that of every earlier call for its stream. */
  public SealedNote seal(NoteHeader header, Member destination, byte[] content) {
    Encapsulation current = outbound.get(header.stream());
    if (current == null
        || isExpired(current)
        || header.sequence() % IdPrefix.MAX_NOTES_PER_KEY == 0) {
      current = encapsulate(membership.getKeys(destination));
      putBounded(outbound, header.stream(), current);
    }
    return sealWith(current, header, content);
  }

  /** Seals a note with any sequence, under a context of its own. */
  public SealedNote sealAlone(NoteHeader header, Member destination, byte[] content) {
    return sealWith(encapsulate(membership.getKeys(destination)), header, content);
  }

  private static SealedNote sealWith(Encapsulation current, NoteHeader header, byte[] content) {
    ReceiptHash hash = ReceiptHash.compute(exportReceipt(current, header));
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

  /** Returns null unless {@code sender} sealed exactly this well-formed note for this handset. */
  public @Nullable Plaintext open(SealedNote note, Member sender) {
    byte[] bytes = note.bytes();
    byte[] ephemeralKey = note.getKey();
    try {
      Encapsulation current = inboundBySenderVersion.get(sender.version());
      if (current == null || !Arrays.equals(current.ephemeralKey(), ephemeralKey)) {
        current = decapsulate(ephemeralKey, membership.getKeys(sender));
        putBounded(inboundBySenderVersion, sender.version(), current);
      }
      Cipher cipher = current.context().createCipher(Cipher.DECRYPT_MODE, note.header().sequence());
      cipher.updateAAD(bytes, 0, note.associatedBytes());
      byte[] content =
          cipher.doFinal(bytes, note.associatedBytes(), bytes.length - note.associatedBytes());
      byte[] receipt = exportReceipt(current, note.header());
      // Parsing the extension here lets the inbox rely on it.
      boolean valid =
          !note.header().listPredecessors().isEmpty()
              && ReceiptHash.compute(receipt).equals(note.hash());
      return valid
          ? new Plaintext(receipt, content, NoteEnvelope.decode(new ByteReader(content)))
          : null;
    } catch (AEADBadTagException | MalformedDataException e) {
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
            concatenate(ephemeralKey, destinationKey, publicKey));
    return new Encapsulation(
        ephemeralKey, context, kernel.getClock().getAgeMicros() + CONTEXT_LIFETIME_MICROS);
  }

  private Encapsulation decapsulate(byte[] ephemeralKey, PublicKeys sender) {
    HpkeContext context =
        new HpkeContext(
            concatenate(
                PrivateKeys.computeAgreement(privateKey, ephemeralKey),
                membership.getPrivateKeys().getSharedSecret(sender)),
            concatenate(ephemeralKey, publicKey, sender.agreementKey()));
    return new Encapsulation(ephemeralKey, context, Long.MAX_VALUE);
  }

  private boolean isExpired(Encapsulation encapsulation) {
    return encapsulation.expiryMicros() <= kernel.getClock().getAgeMicros();
  }

  private static <K> void putBounded(Map<K, Encapsulation> cache, K key, Encapsulation value) {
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
