package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

class HostileCarrierTest extends NoteFixture {
  private static final String TEXT = "patient has a fever of 39.5";

  @Test
  void carrierCannotReadNote() {
    long messageId = sendNote(TEXT);
    network.runSessions(sender, carrier);
    byte[] stored = ScriptedPeer.readSealedNote(carrier, messageId);
    assertThat(new String(stored, StandardCharsets.ISO_8859_1)).doesNotContain("fever");
    assertThat(canOpen(carrier, stored)).isFalse();
    assertThat(canOpen(destination, stored)).isTrue();
  }

  @Test
  void noteAlteredAtAnyByteIsNotShownAndDoesNotBlockTheOriginal() {
    byte[] original = ScriptedPeer.readSealedNote(sender, sendNote(TEXT));
    for (int index = 0; index < original.length; index++) {
      byte[] altered = original.clone();
      altered[index] ^= 1;
      if (isWellFormed(altered)) {
        new ScriptedPeer(network, carrier).addTransfer(altered, 1).runSession(destination);
      }
    }
    assertThat(readTexts(destination)).isEmpty();
    new ScriptedPeer(network, carrier)
        .addTransfer(original, 0)
        .addTransfer(original, 0)
        .runSession(destination);
    assertThat(readTexts(destination)).containsExactly(TEXT);
  }

  @Test
  void carrierCannotSealNoteInSendersName() {
    NoteHeader header =
        SealedNote.decode(ScriptedPeer.readSealedNote(sender, sendNote(TEXT))).header();
    byte[] content = new NoteEnvelope(new NoteContent("", new byte[1]), 0, null, null).encode();
    SealedNote forged =
        createCipher(carrier).seal(header, destination.getIdentity().getMember(), content);
    new ScriptedPeer(network, carrier).addTransfer(forged.bytes(), 0).runSession(destination);
    assertThat(readTexts(destination)).isEmpty();
  }

  @Test
  void carrierCannotForgeReceiptFromAnyPartOfNote() {
    long messageId = sendNote(TEXT);
    byte[] note = ScriptedPeer.readSealedNote(sender, messageId);
    ScriptedPeer forger = new ScriptedPeer(network, carrier);
    for (int offset = 0; offset < note.length; offset++) {
      ByteWriter guess =
          new ByteWriter()
              .writeInt(IdIndex.getPrefix(messageId))
              .writeRaw(note, offset, note.length - offset);
      forger.addReceipt(Arrays.copyOf(guess.toByteArray(), ReceiptHash.RECEIPT_BYTES), sender);
    }
    forger.runSession(sender);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.SAVED);
    byte[] genuine = Objects.requireNonNull(openNote(destination, note)).receipt();
    forger.addReceipt(genuine, sender).runSession(sender);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void carrierCannotForgeAnnouncement() {
    long messageId = sendNote(TEXT);
    network.runSessions(sender, secondCarrier);
    byte[] claim =
        new ByteWriter().writeVarint(destination.getIndex()).writeVarint(7).toByteArray();
    for (TestDevice signer : List.of(carrier, destination)) {
      assertThat(getState(sender, messageId)).isEqualTo(OutboxState.SAVED);
      byte[] signature = signer.getIdentity().keys().sign("vikela incarnation", claim);
      new ScriptedPeer(network, carrier)
          .addAnnouncement(new Announcement(destination.getIndex(), 7, signature))
          .runSession(sender);
    }
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.UNDELIVERABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void falseKeyInCachesDoesNotBlockDelivery(int alteredKeyIndex) {
    byte[] altered = ScriptedPeer.readSealedNote(sender, sendNote("first"));
    altered[SealedNote.KEY_OFFSET + alteredKeyIndex] ^= 1;
    for (TestDevice victim : List.of(secondCarrier, destination)) {
      new ScriptedPeer(network, carrier).addTransfer(altered, 0).runSession(victim);
    }
    network.runSessions(sender, secondCarrier, destination);
    // A difference within the 5-byte reference is found, and the note is sent again with its key.
    assertThat(readTexts(destination)).hasSize(alteredKeyIndex < 5 ? 1 : 0);
    network.runSessions(sender, thirdCarrier, destination);
    assertThat(readTexts(destination)).containsExactly("first");
  }

  /** A transfer carries header fields, so bytes that do not decode cannot be sent. */
  private static boolean isWellFormed(byte[] note) {
    try {
      SealedNote.decode(note);
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private boolean canOpen(TestDevice device, byte[] note) {
    return openNote(device, note) != null;
  }

  private NoteCipher.@Nullable Plaintext openNote(TestDevice device, byte[] note) {
    return createCipher(device).open(SealedNote.decode(note), sender.getIdentity().getMember());
  }

  private static NoteCipher createCipher(TestDevice device) {
    return device.read(
        services -> new NoteCipher(Internals.getKernel(services), services.membership()));
  }
}
