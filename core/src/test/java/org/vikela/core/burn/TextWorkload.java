package org.vikela.core.burn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestTexts;

/** Makes bodies compressible, and counts the sealed forms that are smaller than their envelope. */
final class TextWorkload implements NetworkObserver {
  /**
   * Every kind of run has this workload from this seed on. The roster then states of three handsets
   * in four that they read compressed notes, and the others must send a notice.
   */
  static final long FIRST_SEED = 900_000_000;

  private final World world;
  private final Map<Long, Integer> envelopeBytesById = new HashMap<>();
  private final Set<Long> compressedIds = new HashSet<>();

  TextWorkload(World world) {
    this.world = world;
  }

  /** Overwrites a random body with a form, after the bytes that identify its note. */
  static NoteRequest replaceBody(NoteRequest request) {
    byte[] body = request.body();
    if (body.length > Long.BYTES) {
      byte[] form = TestTexts.createForm(body[Long.BYTES - 1], body.length - Long.BYTES);
      System.arraycopy(form, 0, body, Long.BYTES, form.length);
    }
    return request;
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    int envelopeBytes = 0;
    Map<Long, Integer> ciphertextBytesById = new HashMap<>();
    for (WriteBatch.Write write : batch.writes()) {
      byte[] value = write.value();
      if (value != null && write.table().equals(MessageTables.OUTBOX_CONTENT)) {
        envelopeBytes = value.length;
      } else if (value != null && write.table().equals(MessageTables.SEALED_NOTE)) {
        SealedNote note = SealedNote.decode(value);
        ciphertextBytesById.put(note.getMessageId(), value.length - note.associatedBytes());
      }
    }
    for (Object event : batch.events()) {
      if (event instanceof NoteEvent.NoteSaved saved) {
        envelopeBytesById.put(saved.messageId(), envelopeBytes);
        countForm("saved", saved.messageId(), ciphertextBytesById.get(saved.messageId()));
      } else if (event instanceof NoteEvent.NoteResealed resealed) {
        countForm("resealed", resealed.messageId(), ciphertextBytesById.get(resealed.sealedId()));
      } else if (event instanceof NoteEvent.OutboxStateChanged change
          && change.state() == OutboxState.DELIVERED
          && compressedIds.contains(change.messageId())) {
        world.countEvent("compressed note delivered");
      }
    }
  }

  private void countForm(String action, long messageId, @Nullable Integer ciphertextBytes) {
    if (ciphertextBytes != null && ciphertextBytes < envelopeBytesById.getOrDefault(messageId, 0)) {
      compressedIds.add(messageId);
      world.countEvent(action + " compressed");
    } else if (compressedIds.remove(messageId)) {
      world.countEvent(action + " without its compression");
    }
  }
}
