package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class NoteCipherTest {
  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice sender = network.getDevice(0);

  @Test
  void bouncyCastleOpensNoteAndExportsItsReceipt() throws InvalidCipherTextException {
    byte[] bytes = sealNote();
    SealedNote note = SealedNote.decode(bytes);
    ByteReader reader = new ByteReader(bytes);
    byte[] associatedData = reader.readRaw(note.associatedBytes());
    PrivateKeys keys = network.getDevice(1).getIdentity().keys();

    HPKE hpke =
        new HPKE(
            HPKE.mode_auth, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    HPKEContext context =
        hpke.setupAuthR(
            Arrays.copyOfRange(bytes, SealedNote.KEY_OFFSET, SealedNote.HEADER_OFFSET),
            hpke.deserializePrivateKey(keys.getAgreementKey(), keys.getPublicKeys().agreementKey()),
            HpkeContext.INFO.getBytes(StandardCharsets.US_ASCII),
            hpke.deserializePublicKey(sender.getIdentity().keys().getPublicKeys().agreementKey()));
    // Advances the context from message number 0 to the note's sequence, 1.
    context.seal(new byte[0], new byte[0]);
    byte[] content = context.open(associatedData, reader.readRaw(reader.getRemainingBytes()));
    byte[] secret =
        context.export(
            (NoteCipher.RECEIPT_PURPOSE + 1).getBytes(StandardCharsets.US_ASCII),
            ReceiptHash.SECRET_BYTES);
    byte[] receipt =
        new ByteWriter()
            .writeInt(IdIndex.getPrefix(note.getMessageId()))
            .writeRaw(secret)
            .toByteArray();

    assertThat(
            Objects.requireNonNull(NoteEnvelope.decode(new ByteReader(content)).content()).body())
        .asString()
        .isEqualTo("referral");
    assertThat(ReceiptHash.compute(receipt)).isEqualTo(note.hash());
  }

  @Test
  void contextIsReplacedAfterFailedCommitRebootAndItsLifetime() {
    List<String> keys = new ArrayList<>(List.of(sealNoteAndGetKey()));
    assertThat(keys).containsExactly(sealNoteAndGetKey());
    sender.getStore().setFull(true, false);
    assertThatThrownBy(this::sealNote).isInstanceOf(StoreFullException.class);
    sender.getStore().setFull(false, false);
    keys.add(sealNoteAndGetKey());
    sender.boot();
    keys.add(sealNoteAndGetKey());
    network.runFor(31 * Micros.DAY);
    keys.add(sealNoteAndGetKey());
    assertThat(keys).doesNotHaveDuplicates();
  }

  private String sealNoteAndGetKey() {
    return Arrays.toString(
        Arrays.copyOfRange(sealNote(), SealedNote.KEY_OFFSET, SealedNote.HEADER_OFFSET));
  }

  private byte[] sealNote() {
    long messageId = TestApp.sendNote(sender, network.getDevice(1), "referral");
    return Objects.requireNonNull(
        sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId)));
  }
}
