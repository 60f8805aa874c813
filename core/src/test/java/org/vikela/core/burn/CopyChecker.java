package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Promise 4 for notes: counts the copies and tokens on every flash after every commit. */
final class CopyChecker {
  private final World world;
  private final Map<TestDevice, Map<Long, Integer>> storedTokens = new HashMap<>();

  /** The ids of all sealed forms of each note that has several. They share one copy limit. */
  private final Map<Long, List<Long>> formsBySealedId = new HashMap<>();

  /** By device and sealed id, the tokens that restores have added and no fence has dropped. */
  private final Map<TestDevice, Map<Long, Integer>> revivedTokens = new HashMap<>();

  CopyChecker(World world) {
    this.world = world;
  }

  /** Also checks that the audit events, which a run's history relies on, describe the writes. */
  void checkCommit(TestDevice device, WriteBatch batch, boolean diskSwapped) {
    Map<Long, Integer> audited = new HashMap<>(storedTokens.getOrDefault(device, Map.of()));
    boolean comparable = !diskSwapped;
    if (diskSwapped) {
      recordRevivedTokens(device);
    } else if (batch.events().stream().anyMatch(Fenced.class::isInstance)) {
      recordDroppedTokens(device);
    }
    for (AuditEvent event : batch.events()) {
      if (event instanceof Fenced) {
        audited.clear();
        comparable = true;
      } else if (event instanceof NoteEvent.NoteResealed resealed) {
        List<Long> forms =
            formsBySealedId.computeIfAbsent(
                resealed.messageId(), id -> new ArrayList<>(List.of(id)));
        forms.add(resealed.sealedId());
        formsBySealedId.put(resealed.sealedId(), forms);
      } else if (event instanceof NoteEvent.CopyHeld held) {
        boolean wasHeld = audited.put(held.messageId(), held.tokenCount()) != null;
        if (held.cause() == NoteEvent.CopyHeld.Cause.RECEIVED
            && Inbox.readHeldBackIds(device.getStore()).contains(held.messageId())) {
          world.countEvent("note held back");
        }
        boolean deleted = audited.remove(held.messageId(), 0);
        world.countEvent((wasHeld && !deleted ? "tokens " : "copy ") + held.cause());
      }
    }
    checkStore(device);
    Map<Long, Integer> stored = storedTokens.getOrDefault(device, Map.of());
    world.assertTrue(
        !comparable || audited.equals(stored),
        "audit events differ from the flash",
        device,
        audited,
        stored);
  }

  /** Checks a swapped disk that {@code device} has loaded without a commit. */
  void checkSwappedStore(TestDevice device) {
    recordRevivedTokens(device);
    checkStore(device);
  }

  /** An undetected restore adds the tokens that its image has beyond those of the lost disk. */
  private void recordRevivedTokens(TestDevice device) {
    StoreReader image = world.disks.findStaleImage(device);
    if (image != null) {
      Map<Long, Integer> lost = storedTokens.getOrDefault(device, Map.of());
      readTokens(image)
          .forEach(
              (sealedId, count) ->
                  addRevivedTokens(
                      device, sealedId, Math.max(0, count - lost.getOrDefault(sealedId, 0))));
    }
  }

  private void recordDroppedTokens(TestDevice device) {
    Map<Long, Integer> kept = readTokens(device.getStore());
    storedTokens
        .getOrDefault(device, Map.of())
        .forEach(
            (sealedId, count) ->
                addRevivedTokens(
                    device, sealedId, Math.min(0, kept.getOrDefault(sealedId, 0) - count)));
  }

  void addRevivedTokens(TestDevice device, long sealedId, int difference) {
    Map<Long, Integer> revived = revivedTokens.computeIfAbsent(device, key -> new HashMap<>());
    revived.put(sealedId, Math.max(0, revived.getOrDefault(sealedId, 0) + difference));
  }

  private static Map<Long, Integer> readTokens(StoreReader store) {
    Map<Long, Integer> tokens = new HashMap<>();
    MessageInspector.listCopies(store)
        .forEach(copy -> tokens.put(copy.messageId(), copy.tokenCount()));
    return tokens;
  }

  private void checkStore(TestDevice device) {
    Map<Long, Integer> tokens = readTokens(device.getStore());
    storedTokens.put(device, tokens);
    device
        .getStore()
        .scan(
            MessageTables.SEALED_NOTE,
            (key, row) ->
                world.assertTrue(
                    tokens.getOrDefault(ByteBuffer.wrap(key).getLong(), 0) > 0,
                    "a note is stored without a token",
                    device));
    tokens.keySet().forEach(this::checkCopyLimit);
  }

  boolean isHeld(TestDevice device, long messageId) {
    return storedTokens.getOrDefault(device, Map.of()).containsKey(messageId);
  }

  private void checkCopyLimit(long messageId) {
    int tokenCount = 0;
    for (long sealedId : formsBySealedId.getOrDefault(messageId, List.of(messageId))) {
      for (Map<Long, Integer> revived : revivedTokens.values()) {
        tokenCount -= revived.getOrDefault(sealedId, 0);
      }
      for (Map.Entry<TestDevice, Map<Long, Integer>> holder : storedTokens.entrySet()) {
        if (!world.unloaded.contains(holder.getKey())) {
          tokenCount += holder.getValue().getOrDefault(sealedId, 0);
        }
      }
    }
    world.assertTrue(
        tokenCount <= world.settings.urgentCopyLimit(),
        "the copy limit is exceeded",
        messageId,
        tokenCount);
  }
}
