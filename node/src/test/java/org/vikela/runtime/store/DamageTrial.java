package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.vikela.core.Internals;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.kernel.DamageLog;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Damages the store of a {@link LoadedNetwork}'s copy, and checks what its device then does. */
final class DamageTrial {
  /** Only reopens its store at a restart, since the rows may differ from those committed. */
  static final class DamagedFlash extends DiskFlash {
    DamagedFlash(Path directory, long seed) {
      super(directory, seed);
    }

    @Override
    public void losePower(MemoryStore committed) {
      closeStore();
      openStore();
    }
  }

  private static final String NEW_NOTE = "written after the damage";

  private final LoadedNetwork loaded;
  private final DiskFlash flash;
  private final TestNetwork network;
  private final TestDevice damaged;
  private final TestDevice sender;
  private final TestDevice destination;

  DamageTrial(LoadedNetwork loaded, DamagedFlash flash) throws IOException {
    this.loaded = loaded;
    this.flash = flash;
    network = loaded.copyNetwork(flash);
    damaged = LoadedNetwork.Role.DAMAGED.getDevice(network);
    sender = LoadedNetwork.Role.SENDER.getDevice(network);
    destination = LoadedNetwork.Role.DESTINATION.getDevice(network);
  }

  /** Injects the faults while the device is off or running, and returns the items that it named. */
  List<DamagedItem> runTrial(int faultCount, Random random) throws IOException {
    boolean whileRunning = random.nextBoolean();
    if (whileRunning) {
      bootDevices();
    }
    for (int count = 0; count < faultCount; count++) {
      FlashFault.selectFault(flash.getDirectory(), random).injectFault(flash.getDisk(), random);
    }
    if (!whileRunning) {
      bootDevices();
      verifyTokens();
    }
    // Otherwise a session is the first to read the damaged rows.
    if (random.nextBoolean()) {
      verifyStoredItems();
      verifyTokens();
    }
    network.runSessions(LoadedNetwork.Role.CARRIER.getDevice(network), damaged, destination);
    verifyStoredItems();
    damaged.restartProcess();

    TestApp.sendNote(damaged, destination, NEW_NOTE);
    sender.call(services -> services.files().withdrawFile(loaded.chartId));
    network.runSessions(destination, damaged, sender, destination, damaged);
    assertThat(isFenced())
        .as("fenced")
        .isEqualTo(faultCount > 1 && isReported(DamagedItem.Kind.STORE, "", false));
    if (isFenced()) {
      // A note that was lost without a trace delays its successors until it expires.
      network.runFor(4 * Micros.DAY);
      network.runSessions(destination, damaged, sender);
    }
    verifyDeliveries();
    verifyStoredItems();
    loaded
        .files
        .keySet()
        .forEach(id -> damaged.call(services -> services.files().requestFile(id, Micros.DAY)));
    network.runSessions(damaged, sender);
    loaded.files.forEach(
        (id, content) -> assertThat(readContent(id)).as("fetched again").isEqualTo(content));
    FileState chartState =
        damaged.read(services -> services.files().findFile(loaded.chartId).state());
    assertThat(chartState).isEqualTo(FileState.WITHDRAWN);
    return listDamagedItems();
  }

  private void bootDevices() {
    flash.openStore();
    network.getDevices().forEach(TestDevice::boot);
  }

  /** A note that was sealed again has a new id on the wire, and takes over the old one's tokens. */
  private void verifyTokens() {
    Map<Long, Integer> counts =
        damaged.read(
            services ->
                LoadedNetwork.countTokens(
                    Internals.getKernel(services).getTransaction().getCommitted()));
    int freedCount = 0;
    for (Map.Entry<Long, Integer> before : loaded.tokenCounts.entrySet()) {
      int count = Objects.requireNonNullElse(counts.remove(before.getKey()), 0);
      assertThat(count).as("tokens").isLessThanOrEqualTo(before.getValue());
      if (count < before.getValue() && !isFenced()) {
        assertThat(listDamagedItems())
            .map(DamagedItem::id)
            .contains(MessageIds.format(before.getKey()));
      }
      freedCount +=
          loaded.outboundNotes.containsKey(before.getKey()) ? before.getValue() - count : 0;
    }
    assertThat(counts.keySet()).noneMatch(loaded.relayedNotes::containsKey);
    if (isFenced()) {
      assertThat(counts.values()).as("tokens after a fence").allMatch(count -> count == 1);
    } else {
      assertThat(counts.values().stream().reduce(0, Integer::sum)).isLessThanOrEqualTo(freedCount);
    }
  }

  private void verifyStoredItems() {
    List<String> texts = TestApp.readTexts(damaged);
    for (int index = 0; index < loaded.inboxTexts.size() && !isFenced(); index++) {
      if (!isReported(DamagedItem.Kind.INBOX_ENTRY, Integer.toString(index + 1), false)) {
        assertThat(texts.get(index)).isEqualTo(loaded.inboxTexts.get(index));
      }
    }
    loaded.outboundNotes.forEach(
        (id, text) -> {
          NoteContent content = damaged.read(services -> services.messages().findOutboxContent(id));
          assertThat(content == null ? text : new String(content.body(), UTF_8)).isEqualTo(text);
        });
    loaded.files.forEach(
        (id, content) -> {
          byte[] served = readContent(id);
          if (served != null) {
            assertThat(served).isEqualTo(content);
          } else if (!isFenced()) {
            assertThat(listDamagedItems())
                .anyMatch(
                    item ->
                        item.id().equals(id.toHex()) || item.kind() == DamagedItem.Kind.CATALOG);
          }
        });
  }

  private void verifyDeliveries() {
    List<String> shown = readShownTexts(damaged);
    assertShownOnceInOrder(shown, loaded.inboundNotes);
    List<String> delivered = readShownTexts(destination);
    assertThat(delivered).containsOnlyOnce(NEW_NOTE);
    assertThat(delivered)
        .filteredOn(loaded.relayedNotes::containsValue)
        .containsExactlyElementsOf(loaded.relayedNotes.values());
    delivered.removeIf(text -> text.equals(NEW_NOTE) || loaded.relayedNotes.containsValue(text));
    assertShownOnceInOrder(delivered, loaded.outboundNotes);
    if (!isFenced()) {
      assertThat(listDamagedItems())
          .filteredOn(item -> item.kind() == DamagedItem.Kind.INBOX_ENTRY)
          .hasSizeGreaterThanOrEqualTo(loaded.inboundNotes.size() - shown.size());
      loaded.outboundNotes.forEach(
          (id, text) ->
              assertThat(
                      delivered.contains(text)
                          || isReported(DamagedItem.Kind.OUTBOX_NOTE, MessageIds.format(id), false))
                  .as("note %x is delivered or reported as lost", id)
                  .isTrue());
    }
  }

  private static void assertShownOnceInOrder(List<String> shown, Map<Long, String> sent) {
    assertThat(shown)
        .containsExactlyElementsOf(sent.values().stream().filter(shown::contains).toList());
  }

  private static List<String> readShownTexts(TestDevice device) {
    List<String> texts = new ArrayList<>(TestApp.readTexts(device));
    texts.removeIf(TestApp.GAP::equals);
    return texts;
  }

  private byte[] readContent(FileId id) {
    try {
      return damaged.call(services -> services.files().readContent(id, 0, Integer.MAX_VALUE));
    } catch (RequestRejectedException notWhole) {
      return null;
    }
  }

  private boolean isFenced() {
    return damaged.read(services -> services.status().getIncarnation() > 1);
  }

  private boolean isReported(DamagedItem.Kind kind, String id, boolean recoverable) {
    return listDamagedItems().contains(new DamagedItem(kind, id, recoverable));
  }

  private List<DamagedItem> listDamagedItems() {
    return damaged
        .read(services -> services.status().getDamageLog().readEntries(0, Integer.MAX_VALUE))
        .stream()
        .map(DamageLog.Entry::item)
        .toList();
  }
}
