package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestNetwork;

/**
 * Episodes of notes and faults on a {@link FixedNetwork}. An episode has few notes, since the
 * sessions that other traffic opens would hide a stall.
 */
final class RecoveryRun implements NetworkObserver {
  private static final List<String> DESTINATIONS =
      List.of(
          FixedNetwork.FACILITY,
          FixedNetwork.FACILITY,
          FixedNetwork.FACILITY,
          "clinic",
          "w1",
          "w4",
          "w7",
          "w9",
          "m1");
  private static final long LOAD_MICROS = 10 * Micros.SECOND;

  /** Exceeds the lifetime of a live path. */
  private static final long IDLE_MICROS = 200 * Micros.SECOND;

  private static final long MAX_FAULT_MICROS = 15 * Micros.SECOND;

  record PendingItem(String kind, String messageId, String originId, String targetId) {}

  private record Image(
      MemoryStore store, long counter, byte[] counterRecords, List<byte[]> rosterRecords) {}

  private record Statement(
      TestDevice author, TestDevice sender, long messageId, ReferralState state) {}

  final TestNetwork network;
  final List<String> history = new ArrayList<>();
  private final SplittableRandom random;
  private final List<TestDevice> devices;
  private final FixedNetwork topology;
  private final Map<TestDevice, Image> images = new HashMap<>();
  private final Map<Long, TestDevice> sendersByLongLivedId = new HashMap<>();
  private final List<Statement> statements = new ArrayList<>();
  private int remainingFaultCount;
  private int openFaultCount;

  RecoveryRun(long seed) {
    random = new SplittableRandom(seed);
    topology = new FixedNetwork(seed, random);
    network = topology.network;
    network.getDevices().forEach(this::saveImage);
    devices = topology.connectDevices();
    history.add(topology.toString());
    network.addObserver(this);
  }

  /**
   * Sends a few notes and statuses, and injects faults at the devices that handle them. Afterwards
   * every device runs, and every link is up.
   */
  void runEpisode() {
    refreshPaths();
    logEvent("episode");
    saveImage(pickFrom(devices));
    remainingFaultCount = random.nextInt(1, 7);
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      Runnable action = random.nextInt(4) == 0 ? this::setStatus : this::sendNote;
      network.getQueue().scheduleAfter(random.nextLong(LOAD_MICROS / 4), action);
    }
    network.runFor(LOAD_MICROS);
    remainingFaultCount = 0;
    network.runUntil(() -> openFaultCount == 0, 2 * MAX_FAULT_MICROS);
    logEvent("recovery");
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    if (remainingFaultCount > 0 && !batch.events().isEmpty() && random.nextInt(4) == 0) {
      remainingFaultCount--;
      openFaultCount++;
      network
          .getQueue()
          .scheduleAfter(random.nextLong(100 * Micros.MILLISECOND), () -> injectFault(device));
    }
  }

  /** Lets every live path expire, so that one session on each link floods new ones. */
  private void refreshPaths() {
    network.runFor(IDLE_MICROS);
    topology.links.forEach(link -> network.getRadio().openLink(link.get(0), link.get(1)));
    network.runFor(LOAD_MICROS);
  }

  private void injectFault(TestDevice device) {
    openFaultCount--;
    switch (random.nextInt(8)) {
      case 0 -> killDevice(device);
      case 1 -> pauseDevice(device);
      case 2 -> fillDisk(device);
      case 3, 4 -> cutLink(device);
      default -> loseDisk(device);
    }
  }

  /** Returns each note, attachment and status that has a surviving copy and no outcome. */
  List<PendingItem> listPendingItems() {
    List<PendingItem> pending = new ArrayList<>();
    for (TestDevice device : devices) {
      for (OutboxEntry entry : device.read(services -> services.messages().listOutbox(0, 1_000))) {
        addSentItems(pending, device, entry);
      }
      TestApp.readInbox(device).forEach(entry -> addReceivedItems(pending, device, entry));
    }
    return pending;
  }

  private void addSentItems(List<PendingItem> pending, TestDevice sender, OutboxEntry entry) {
    String id = MessageIds.format(entry.messageId());
    String destination = entry.destination().enrolment().deviceId();
    // After a full disk, the commit that reports an expiry is retried only minutes later.
    boolean expired = entry.age().minimumMicros() >= entry.ttlMicros();
    if (entry.state() == OutboxState.SAVED && !expired) {
      pending.add(new PendingItem("note", id, sender.getDeviceId(), destination));
    } else if (entry.state() == OutboxState.DELIVERED
        && !expired
        && TestAttachments.listSent(sender, entry.messageId()).items().stream()
            .anyMatch(item -> item.state() == AttachmentState.SAVED)) {
      pending.add(new PendingItem("sent attachment", id, sender.getDeviceId(), destination));
    }
    for (Statement statement : statements) {
      if (isPending(statement, sender, entry)) {
        pending.add(
            new PendingItem("status", id, statement.author.getDeviceId(), sender.getDeviceId()));
      }
    }
  }

  private void addReceivedItems(List<PendingItem> pending, TestDevice receiver, InboxEntry entry) {
    long messageId = entry.message() == null ? 0 : entry.message().messageId();
    TestDevice sender = sendersByLongLivedId.get(messageId);
    OutboxEntry sent =
        sender == null
            ? null
            : sender.read(services -> services.messages().findOutboxEntry(messageId));
    if (sender != null
        && sent != null
        && !sent.isRecalled()
        && receiver
            .read(services -> services.messages().getAttachments().listReceived(entry))
            .pending()) {
      pending.add(
          new PendingItem(
              "received attachment",
              MessageIds.format(messageId),
              sender.getDeviceId(),
              receiver.getDeviceId()));
    }
  }

  private boolean isPending(Statement statement, TestDevice sender, OutboxEntry entry) {
    return statement.messageId == entry.messageId()
        && !sender
            .read(services -> services.messages().getStatuses().getStatus(entry))
            .hasReached(statement.state);
  }

  private void sendNote() {
    TestDevice sender =
        random.nextInt(8) == 0 ? topology.getDevice(FixedNetwork.BILLED_DEVICE) : pickFrom(devices);
    String destination = pickFrom(DESTINATIONS);
    byte[] body = new byte[random.nextInt(1_000, 5_000)];
    random.nextBytes(body);
    Priority priority = random.nextInt(4) == 0 ? Priority.URGENT : Priority.ROUTINE;
    long ttlMicros =
        random.nextInt(5) == 0 ? random.nextLong(3, 40) * Micros.SECOND : 3 * Micros.DAY;
    boolean billed = sender.getDeviceId().equals(FixedNetwork.BILLED_DEVICE);
    List<Attachment> attachments =
        IntStream.range(0, random.nextInt(billed ? 2 : 8) == 0 ? random.nextInt(1, 3) : 0)
            .mapToObj(
                index ->
                    TestAttachments.createPhoto(
                        history.size() + "-" + index, pickFrom(List.of(600, 9_000, 100_000))))
            .toList();
    NoteRequest request =
        new NoteRequest(destination, body, priority, ttlMicros, "", null)
            .withAttachments(attachments);
    if (isAvailable(sender)
        && !FixedNetwork.HUBS.contains(sender.getDeviceId())
        && sender.read(services -> services.membership().findMember(destination)) != null
        && !destination.equals(sender.getDeviceId())) {
      long messageId = sender.call(services -> services.messages().send(request)).messageId();
      if (random.nextInt(8) == 0) {
        scheduleAction(sender, () -> cancelOrHandOver(sender, messageId));
      }
      if (ttlMicros > Micros.DAY) {
        sendersByLongLivedId.put(messageId, sender);
      }
      logEvent(
          "send",
          sender,
          destination,
          MessageIds.format(messageId),
          priority,
          ttlMicros / Micros.SECOND,
          attachments.size());
    }
  }

  private void scheduleAction(TestDevice device, Runnable action) {
    network
        .getQueue()
        .scheduleAfter(
            random.nextLong(Micros.SECOND),
            () -> {
              if (isAvailable(device)) {
                action.run();
              }
            });
  }

  private void cancelOrHandOver(TestDevice sender, long messageId) {
    List<TestDevice> link = pickLink(sender);
    TestDevice neighbor = link.get(1 - link.indexOf(sender));
    boolean cancelled = random.nextBoolean();
    try {
      sender.call(
          services ->
              cancelled
                  ? services.messages().getRecalls().cancelNote(messageId)
                  : TestHandovers.startHandover(services, neighbor));
      logEvent(cancelled ? "cancel" : "handover", sender, MessageIds.format(messageId));
    } catch (RequestRejectedException e) {
      logEvent("rejected", sender, e.getMessage());
    }
  }

  private void setStatus() {
    String destination = pickFrom(DESTINATIONS);
    TestDevice author =
        topology.getDevice(
            destination.equals(FixedNetwork.FACILITY)
                ? pickFrom(FixedNetwork.MEMBERS)
                : destination);
    ReferralState state = pickFrom(List.of(ReferralState.SEEN, ReferralState.ARRIVED));
    List<InboxEntry> entries =
        isAvailable(author)
            ? TestApp.readInbox(author).stream()
                .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
                .filter(entry -> !entry.status().hasReached(state))
                .toList()
            : List.of();
    if (!entries.isEmpty()) {
      InboxEntry entry = pickFrom(entries);
      long messageId = Objects.requireNonNull(entry.messageId());
      author.call(
          services ->
              services
                  .messages()
                  .getInbox()
                  .setStatus(entry.index(), new StatusRequest(state), messageId));
      statements.add(
          new Statement(
              author, topology.getDevice(entry.sender().enrolment().deviceId()), messageId, state));
      logEvent("status", author, MessageIds.format(messageId), state);
    }
  }

  private void killDevice(TestDevice device) {
    logEvent("kill", device);
    device.crash();
    scheduleStart(device);
  }

  private void pauseDevice(TestDevice device) {
    logEvent("pause", device);
    device.setPaused(true);
    scheduleFaultEnd(() -> device.setPaused(false));
  }

  private void cutLink(TestDevice device) {
    if (isHub(device) || (topology.onlineDevices.contains(device) && random.nextBoolean())) {
      blockUplink(isHub(device) ? pickFrom(topology.onlineDevices) : device);
      return;
    }
    List<TestDevice> link = pickLink(device);
    logEvent("cut", link);
    if (random.nextBoolean()) {
      network.getRadio().endContact(link.get(0), link.get(1));
    } else {
      network.getRadio().endContactSilently(link.get(0), link.get(1));
    }
    scheduleFaultEnd(() -> network.getRadio().startContact(link.get(0), link.get(1)));
  }

  private void blockUplink(TestDevice device) {
    TestDevice hub = topology.getDevice(pickFrom(FixedNetwork.HUBS));
    logEvent("block", device, hub);
    network.getInternet().setBlocked(device, hub, true);
    scheduleFaultEnd(() -> network.getInternet().setBlocked(device, hub, false));
  }

  private void fillDisk(TestDevice device) {
    logEvent("full", device);
    device.getStore().setFull(true, random.nextBoolean());
    scheduleFaultEnd(() -> device.getStore().setFull(false, false));
  }

  private void saveImage(TestDevice device) {
    logEvent("image", device);
    MemoryCounter counter = device.getCounter();
    images.put(
        device,
        new Image(
            device.getStore().takeSnapshot(),
            counter.read(),
            counter.readRecords(),
            List.copyOf(counter.getRosterRecords())));
  }

  /** Wipes or restores a store. Its counter is kept, lost or restored with it. */
  private void loseDisk(TestDevice device) {
    // An author does not send a confirmed status again unless it hears of the loss.
    statements.removeIf(
        statement -> statement.author.equals(device) || statement.sender.equals(device));
    Image image = random.nextInt(3) == 0 ? null : images.get(device);
    device.restoreDisk(image == null ? new MemoryStore() : image.store);
    int counterFault = random.nextInt(4);
    if (counterFault == 0) {
      device.getCounter().write(CommitCounter.LOST);
      device.getCounter().writeRecords(new byte[0]);
      device.getCounter().getRosterRecords().clear();
    } else if (counterFault == 1 && image != null) {
      device.getCounter().write(image.counter);
      device.getCounter().writeRecords(image.counterRecords);
      device.getCounter().getRosterRecords().clear();
      device.getCounter().appendRosterRecords(image.rosterRecords);
    }
    logEvent(image == null ? "wipe" : "restore", device, counterFault);
    scheduleStart(device);
  }

  private void scheduleStart(TestDevice device) {
    scheduleFaultEnd(
        () -> {
          if (!device.isRunning()) {
            logEvent("start", device);
            device.restartProcess();
          }
        });
  }

  private void scheduleFaultEnd(Runnable action) {
    openFaultCount++;
    network
        .getQueue()
        .scheduleAfter(
            random.nextLong(MAX_FAULT_MICROS),
            () -> {
              openFaultCount--;
              action.run();
            });
  }

  private void logEvent(Object... fields) {
    history.add(network.getNowMicros() / (double) Micros.SECOND + " " + List.of(fields));
  }

  private List<TestDevice> pickLink(TestDevice device) {
    return pickFrom(topology.links.stream().filter(ends -> ends.contains(device)).toList());
  }

  private <T> T pickFrom(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static boolean isHub(TestDevice device) {
    return FixedNetwork.HUBS.contains(device.getDeviceId());
  }

  private static boolean isAvailable(TestDevice device) {
    return device.isRunning() && !device.isPaused() && !device.getStore().isFull();
  }
}
