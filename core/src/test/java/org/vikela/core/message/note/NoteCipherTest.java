package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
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

  @Test
  void notesThatAreOpenedTogetherGiveTheResultsOfSingleOnes() {
    TestDevice member = network.getDevice(1);
    new TestAuthority(network).createFacility("clinic", member);
    List<SealedNote> notes = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      if (index % 4 == 0) {
        sender.boot();
      }
      NoteRequest request =
          NoteRequest.of(
              index % 2 == 0 ? "clinic" : member.getDeviceId(),
              new byte[] {(byte) index},
              Priority.ROUTINE);
      long id = sender.call(services -> services.messages().send(request)).messageId();
      byte[] bytes =
          sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(id)).clone();
      if (index % 3 == 0) {
        bytes[index % 2 == 0 ? bytes.length - 1 : SealedNote.KEY_OFFSET + 9] ^= 1;
      }
      notes.add(SealedNote.decode(bytes));
    }

    List<Integer> bodies = member.read(services -> openTogether(services, notes));

    assertThat(bodies).containsExactly(-1, 1, 2, -1, 4, 5, -1, 7, 8, -1, 10, 11);
  }

  /** Returns the first byte of each note's body, or -1 if it does not open. */
  private List<Integer> openTogether(Services services, List<SealedNote> notes) {
    NoteCipher cipher = new NoteCipher(Internals.getKernel(services), services.membership());
    Member author = services.membership().findMember(sender.getDeviceId());
    Map<SealedNote, Member> sendersByNote = new LinkedHashMap<>();
    notes.forEach(note -> sendersByNote.put(note, author));
    List<Integer> bodies = new ArrayList<>();
    cipher.runWithOpenedNotes(
        sendersByNote,
        () -> {
          for (SealedNote note : notes) {
            NoteCipher.Plaintext plaintext = cipher.open(note, author);
            bodies.add(plaintext == null ? -1 : (int) plaintext.envelope().content().body()[0]);
          }
        });
    return bodies;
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
