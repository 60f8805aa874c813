package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;

class NoteCipherTest {
  @Test
  void bouncyCastleOpensNoteAndExportsItsReceipt() throws InvalidCipherTextException {
    TestNetwork network = new TestNetwork(2);
    TestDevice sender = network.getDevice(0);
    long messageId = TestApp.sendNote(sender, network.getDevice(1), "referral");
    byte[] bytes =
        Objects.requireNonNull(
            sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId)));
    SealedNote note = SealedNote.decode(bytes);
    ByteReader reader = new ByteReader(bytes);
    byte[] associatedData = reader.readRaw(note.associatedBytes());
    PrivateKeys keys = network.getDevice(1).getIdentity().keys();

    HPKE hpke =
        new HPKE(
            HPKE.mode_auth, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    HPKEContext context =
        hpke.setupAuthR(
            reader.readRaw(PublicKeys.KEY_BYTES),
            hpke.deserializePrivateKey(keys.getAgreementKey(), keys.getPublicKeys().agreementKey()),
            HpkeContext.INFO.getBytes(StandardCharsets.US_ASCII),
            hpke.deserializePublicKey(sender.getIdentity().keys().getPublicKeys().agreementKey()));
    byte[] content = context.open(associatedData, reader.readRaw(reader.getRemainingBytes()));
    byte[] receipt =
        context.export(
            NoteCipher.RECEIPT_PURPOSE.getBytes(StandardCharsets.US_ASCII),
            ReceiptHash.RECEIPT_BYTES);

    assertThat(NoteContent.decode(content).body()).asString().isEqualTo("referral");
    assertThat(ReceiptHash.compute(receipt)).isEqualTo(note.hash());
  }
}
