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
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Encrypts notes end to end with HPKE in auth mode. The receipt is a secret exported from the HPKE
 * context, so it takes no space in the note.
 */
public final class NoteCipher {
  static final String RECEIPT_PURPOSE = "receipt";

  private static final int MAX_CACHED_AGREEMENTS = 4_096;

  /** A decrypted note: its receipt and its encoded {@link NoteContent}. */
  public record Plaintext(byte[] receipt, byte[] content) {}

  private final Membership membership;
  private final Entropy entropy;
  private final byte[] privateKey;
  private final byte[] publicKey;
  private final Map<Integer, byte[]> agreementsByVersion = new HashMap<>();

  public NoteCipher(Membership membership, Entropy entropy) {
    this.membership = membership;
    this.entropy = entropy;
    privateKey = membership.getPrivateKeys().getAgreementKey();
    publicKey = membership.getPrivateKeys().getPublicKeys().agreementKey();
  }

  public SealedNote seal(NoteHeader header, Member destination, byte[] content) {
    byte[] destinationKey = membership.getKeys(destination).agreementKey();
    byte[] ephemeralPrivateKey = entropy.nextBytes(PublicKeys.KEY_BYTES);
    byte[] ephemeralKey = new byte[PublicKeys.KEY_BYTES];
    X25519.generatePublicKey(ephemeralPrivateKey, 0, ephemeralKey, 0);
    HpkeContext context =
        new HpkeContext(
            concatenate(
                computeAgreement(ephemeralPrivateKey, destinationKey),
                getStaticAgreement(destination)),
            concatenate(ephemeralKey, destinationKey, publicKey));
    ReceiptHash hash = ReceiptHash.compute(exportReceipt(context));
    byte[] associated = header.write(hash.write(new ByteWriter())).toByteArray();
    try {
      Cipher cipher = context.createCipher(Cipher.ENCRYPT_MODE);
      cipher.updateAAD(associated);
      byte[] bytes = concatenate(associated, ephemeralKey, cipher.doFinal(content));
      return new SealedNote(hash, header, bytes, associated.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /** Returns null unless {@code sender} sealed exactly this well-formed note for this handset. */
  public @Nullable Plaintext open(SealedNote note, Member sender) {
    byte[] bytes = note.bytes();
    int ciphertextStart = note.associatedBytes() + PublicKeys.KEY_BYTES;
    byte[] ephemeralKey = Arrays.copyOfRange(bytes, note.associatedBytes(), ciphertextStart);
    try {
      HpkeContext context =
          new HpkeContext(
              concatenate(computeAgreement(privateKey, ephemeralKey), getStaticAgreement(sender)),
              concatenate(ephemeralKey, publicKey, membership.getKeys(sender).agreementKey()));
      Cipher cipher = context.createCipher(Cipher.DECRYPT_MODE);
      cipher.updateAAD(bytes, 0, note.associatedBytes());
      byte[] content = cipher.doFinal(bytes, ciphertextStart, bytes.length - ciphertextStart);
      byte[] receipt = exportReceipt(context);
      boolean valid =
          new ByteReader(content).readBytes().length <= NoteRequest.MAX_CONTENT_TYPE_LENGTH
              && ReceiptHash.compute(receipt).equals(note.hash());
      return valid ? new Plaintext(receipt, content) : null;
    } catch (AEADBadTagException | MalformedDataException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  private byte[] getStaticAgreement(Member peer) {
    if (agreementsByVersion.size() > MAX_CACHED_AGREEMENTS) {
      agreementsByVersion.clear();
    }
    return agreementsByVersion.computeIfAbsent(
        peer.version(),
        version -> computeAgreement(privateKey, membership.getKeys(peer).agreementKey()));
  }

  private static byte[] exportReceipt(HpkeContext context) {
    return context.exportSecret(RECEIPT_PURPOSE, ReceiptHash.RECEIPT_BYTES);
  }

  private static byte[] computeAgreement(byte[] ownKey, byte[] peerKey) {
    byte[] agreement = new byte[PublicKeys.KEY_BYTES];
    if (!X25519.calculateAgreement(ownKey, 0, peerKey, 0, agreement, 0)) {
      throw new MalformedDataException("an X25519 public key has low order");
    }
    return agreement;
  }

  private static byte[] concatenate(byte[]... parts) {
    int length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    ByteWriter writer = new ByteWriter(length);
    for (byte[] part : parts) {
      writer.writeRaw(part);
    }
    return writer.toByteArray();
  }
}
