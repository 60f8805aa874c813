package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/**
 * One urgent note's path, on each hop of which other work is queued. The low bits of the seed
 * select a carrier and a facility; the rest of the path is drawn from it.
 */
final class LoadedPath implements NetworkObserver {
  /** Work that takes much longer than the bound. The first ones need earlier sessions. */
  enum Load {
    /** Each device of the path has the notes, whose facility has an absent member. */
    NOTES_AT_PEER,
    /** The giver holds urgent notes that another member of their facility has shown. */
    NOTES_AT_COLLEAGUE,
    /** Both ends of the hop carry the same urgent notes, the first of which precede the note. */
    SHARED_COPIES,
    /** The giver has first and second receipts for the taker. */
    RECEIPTS,
    /** The giver has urgent inbox entries that the taker must copy. */
    MEMBER_COPYING,
    ROUTINE_BACKLOG,
    /** The taker has routine notes of the maximum size for the giver. */
    REVERSE_BACKLOG,
    ATTACHMENTS,
    FILES,
    CATALOG,
    /** More predecessors than a sender's allowance, which the bound includes. */
    PREDECESSORS,
    /** The taker lacks many roster entries; at a facility, the last one has the note's key. */
    ROSTER
  }

  record Hop(TestDevice giver, TestDevice taker) {}

  private static final String CLINIC = "clinic";
  private static final int NOTE_BYTES = 3_000;
  private static final int NOTE_OVERHEAD_BYTES = 200;

  /** The handshake, the channels' opening records, the first offers and their answers. */
  private static final int OPENING_BYTES = 40_000;

  private static final long ROUND_TRIPS_MICROS = 2 * Micros.SECOND;
  private static final int ROSTER_ENTRY_COUNT = 500;
  private static final int ROSTER_ENTRY_BYTES = 250;
  private static final long SETUP_BYTES_PER_SECOND = 20_000_000;
  private static final DeviceSettings SETTINGS =
      TestSettings.removeWifi(TestSettings.create(TestSettings.SPRAY_AND_WAIT, 16));

  private final long seed;
  private final Set<Load> loads;
  private final TestNetwork network;
  private final TestAuthority authority;
  private final TestDevice sender;
  private final TestDevice destination;
  private final TestDevice colleague;
  private final List<TestDevice> neighbors;
  private final List<Hop> hops;
  private final String address;
  private final long bytesPerSecond;

  /** The link time of one contact; a link that is never cut has {@link Long#MAX_VALUE}. */
  private final long contactMicros;

  /** For how long the first hop's session runs before the note is saved. */
  private final long leadMicros;

  private final Set<TestDevice> holders = new HashSet<>();
  private final Map<TestDevice, Long> busyUntilMicros = new HashMap<>();
  private long messageId;
  private long predecessorBytes;
  private long sharedPredecessorBytes;

  LoadedPath(long seed, Set<Load> loads) {
    this.seed = seed;
    this.loads = loads;
    SplittableRandom random = new SplittableRandom(seed * 31 + loads.toString().hashCode());
    network = new TestNetwork(seed, 8, SETTINGS);
    authority = new TestAuthority(network);
    sender = network.getDevice(0);
    destination = network.getDevice(2);
    colleague = network.getDevice(3);
    neighbors = network.getDevices().subList(4, 8);
    TestDevice carrier = network.getDevice(1);
    hops =
        (seed & 1) == 0
            ? List.of(new Hop(sender, destination))
            : List.of(new Hop(sender, carrier), new Hop(carrier, destination));
    address = (seed & 2) == 0 ? destination.getDeviceId() : CLINIC;
    bytesPerSecond = random.nextBoolean() ? 12_000 : 3_000;
    contactMicros = random.nextBoolean() ? Long.MAX_VALUE : computeAirMicros(120_000);
    leadMicros = random.nextBoolean() ? 0 : random.nextLong(computeAirMicros(100_000));
    authority.createFacility(CLINIC, destination, colleague);
    network.getRadio().setBaseBytesPerSecond(SETUP_BYTES_PER_SECOND);
    loads.forEach(this::addLoad);
    network.getRadio().setBaseBytesPerSecond(bytesPerSecond);
    network.addObserver(this);
  }

  List<Hop> listHops() {
    return hops;
  }

  /**
   * Allows twice the required bytes, and for each contact its opening. In a running session, the
   * taker may also start a frame of the maximum size before the offer reaches it.
   */
  long computeBoundMicros(Hop hop) {
    long requiredBytes = NOTE_BYTES + predecessorBytes;
    if (hop.taker.equals(destination)) {
      requiredBytes += sharedPredecessorBytes;
    }
    if (loads.contains(Load.ROSTER) && address.equals(CLINIC)) {
      requiredBytes += (long) ROSTER_ENTRY_COUNT * ROSTER_ENTRY_BYTES;
    }
    long transferMicros = computeAirMicros(2 * requiredBytes);
    long openingMicros = computeAirMicros(OPENING_BYTES) + ROUND_TRIPS_MICROS;
    long contactCount = 1 + transferMicros / contactMicros;
    if (hop.giver.equals(sender) && leadMicros > 0 && hasLargeFrames()) {
      transferMicros += computeAirMicros(NoteRequest.MAX_BODY_BYTES);
    }
    return transferMicros + contactCount * openingMicros;
  }

  /**
   * Returns the link time until the taker has stored the note, or at least {@code timeoutMicros}. A
   * frame cannot be preempted, so the time starts once those on the air have arrived.
   */
  long measureWaitMicros(Hop hop, long timeoutMicros) {
    long contactEndMicros = 0;
    long startMicros = network.getNowMicros();
    if (hop.giver.equals(sender)) {
      if (leadMicros > 0) {
        contactEndMicros = openLink(hop);
        network.runFor(leadMicros);
      }
      startMicros = busyUntilMicros.values().stream().reduce(network.getNowMicros(), Math::max);
      messageId = sendNotes(sender, address, Priority.URGENT, 1, NOTE_BYTES);
    }
    long endMicros = startMicros + timeoutMicros;
    while (!holders.contains(hop.taker) && network.getNowMicros() < endMicros) {
      if (network.getRadio().getLinkCount() == 0) {
        contactEndMicros = openLink(hop);
      } else if (network.getNowMicros() >= contactEndMicros) {
        network.getRadio().endContact(hop.giver, hop.taker);
      }
      network.runFor(10 * Micros.MILLISECOND);
    }
    long waitMicros = network.getNowMicros() - startMicros;
    network.getRadio().endContact(hop.giver, hop.taker);
    network.runUntilLinksClose();
    return waitMicros;
  }

  @Override
  public void onFrameSent(TestDevice source, TestDevice receiver, Frame frame) {
    long nowMicros = network.getNowMicros();
    busyUntilMicros.put(
        source,
        Math.max(nowMicros, busyUntilMicros.getOrDefault(source, 0L))
            + computeAirMicros(frame.getAirBytes()));
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    for (Object event : batch.events()) {
      Object entry = event instanceof FacilityEvent.NoteAppended shared ? shared.entry() : event;
      if (device.equals(destination)
          ? entry instanceof NoteEvent.MessageAppended shown && shown.messageId() == messageId
          : entry instanceof NoteEvent.CopyHeld copy && copy.messageId() == messageId) {
        holders.add(device);
      }
    }
  }

  @Override
  public String toString() {
    return "seed=%d loads=%s address=%s bytesPerSecond=%d contactMicros=%d leadMicros=%d"
        .formatted(seed, loads, address, bytesPerSecond, contactMicros, leadMicros);
  }

  private boolean hasLargeFrames() {
    return loads.contains(Load.REVERSE_BACKLOG)
        || (loads.contains(Load.ROUTINE_BACKLOG) && hops.size() > 1);
  }

  private void addLoad(Load load) {
    Hop first = hops.get(0);
    switch (load) {
      case NOTES_AT_PEER -> {
        sendNotes(sender, CLINIC, Priority.ROUTINE, 5_000, 1);
        hops.forEach(hop -> network.runSessions(hop.giver, hop.taker));
        network.runSessions(first.giver, first.taker);
      }
      case NOTES_AT_COLLEAGUE -> addNotesAtColleague();
      case SHARED_COPIES -> addSharedCopies(first);
      case RECEIPTS -> hops.forEach(this::addReceipts);
      case MEMBER_COPYING -> hops.forEach(this::addSharedEntries);
      case ROUTINE_BACKLOG -> hops.forEach(this::addRoutineBacklog);
      case REVERSE_BACKLOG -> hops.forEach(hop -> sendLargestNotes(hop.taker, hop.giver, 20));
      case ATTACHMENTS -> hops.forEach(this::addAttachments);
      case FILES -> hops.forEach(this::addFiles);
      case CATALOG -> hops.forEach(hop -> addTitles(hop.giver));
      case PREDECESSORS -> {
        sendNotes(sender, address, Priority.ROUTINE, 100, 12_000);
        predecessorBytes += 100 * (12_000 + NOTE_OVERHEAD_BYTES);
      }
      case ROSTER -> addRosterBacklog();
    }
  }

  private void addNotesAtColleague() {
    sendNotes(sender, CLINIC, Priority.URGENT, 150, NOTE_BYTES);
    if (hops.size() > 1) {
      network.runSessions(sender, hops.get(0).taker, colleague);
    }
    network.runSessions(sender, colleague);
  }

  private void addSharedCopies(Hop first) {
    if (!first.taker.equals(destination)) {
      sendNotes(sender, address, Priority.ROUTINE, 6_000, 1);
      sharedPredecessorBytes += 6_000 * NOTE_OVERHEAD_BYTES;
    }
    TestDevice author = neighbors.get(0);
    sendNotes(author, neighbors.get(1).getDeviceId(), Priority.URGENT, 4_500, 1);
    network.runSessions(author, first.giver, first.taker);
  }

  /** The taker's notes reach a facility, whose receipts the giver then fetches. */
  private void addReceipts(Hop hop) {
    String facility = "store-" + hop.giver.getIndex();
    authority.createFacility(facility, neighbors.get(2), neighbors.get(3));
    sendNotes(hop.taker, facility, Priority.URGENT, 1_500, 1);
    network.runSessions(hop.taker, hop.giver, neighbors.get(2), neighbors.get(3), hop.giver);
  }

  private void addSharedEntries(Hop hop) {
    String facility = "ward-" + hop.giver.getIndex();
    authority.createFacility(facility, hop.giver, hop.taker);
    sendNotes(neighbors.get(1), facility, Priority.URGENT, 60, 20_000);
    network.runSessions(neighbors.get(1), hop.giver);
  }

  /** The giver's own notes are for a device off the path, so that they are no predecessors. */
  private void addRoutineBacklog(Hop hop) {
    for (TestDevice neighbor : neighbors) {
      sendLargestNotes(neighbor, hop.taker, 15);
      network.runSessions(neighbor, hop.giver);
    }
    sendLargestNotes(hop.giver, neighbors.get(0), 15);
  }

  private void addAttachments(Hop hop) {
    for (TestDevice device : List.of(hop.giver, hop.taker)) {
      TestAttachments.sendReferral(
          device, colleague.getDeviceId(), TestAttachments.createPhoto("photo", 500_000));
    }
  }

  private void addFiles(Hop hop) {
    for (Hop direction : List.of(hop, new Hop(hop.taker, hop.giver))) {
      byte[] content = new byte[1_000_000];
      new SplittableRandom(direction.toString().hashCode()).nextBytes(content);
      FileId id =
          direction.giver.call(
              services -> TestApp.publishFile(services, content, PublishOptions.NO_EXPIRY));
      direction.taker.call(services -> services.files().requestFile(id, Micros.DAY));
    }
  }

  private static void addTitles(TestDevice publisher) {
    for (int index = 0; index < 600; index++) {
      String name = publisher + "-" + index + "x".repeat(150);
      publisher.call(
          services -> TestApp.publishFile(services, name, name.getBytes(UTF_8), Micros.DAY));
    }
    publisher.call(
        services -> services.files().getAlerts().sendAlert("alert", Audience.EVERYONE, Micros.DAY));
  }

  private void addRosterBacklog() {
    IntStream.range(0, ROSTER_ENTRY_COUNT)
        .mapToObj(index -> new Enrolment("worker-" + index, "Worker", "Kisian", false))
        .forEach(
            enrolment ->
                authority
                    .getAuthority()
                    .enroll(enrolment, sender.getIdentity().keys().getPublicKeys()));
    authority.getAuthority().addFacilityMembers(CLINIC, List.of("worker-0"));
    authority.getAuthority().removeFacilityMembers(CLINIC, List.of("worker-0"));
    hops.forEach(hop -> authority.pushRoster(hop.giver));
  }

  private static void sendLargestNotes(TestDevice author, TestDevice recipient, int count) {
    sendNotes(author, recipient.getDeviceId(), Priority.ROUTINE, count, NoteRequest.MAX_BODY_BYTES);
  }

  /** Sends incompressible notes, and returns the id of the last one. */
  private static long sendNotes(
      TestDevice author, String destinationId, Priority priority, int count, int sizeBytes) {
    SplittableRandom random = new SplittableRandom(count);
    return author.call(
        services -> {
          long lastId = 0;
          for (int index = 0; index < count; index++) {
            byte[] body = new byte[sizeBytes];
            random.nextBytes(body);
            lastId =
                services.messages().send(NoteRequest.of(destinationId, body, priority)).messageId();
          }
          return lastId;
        });
  }

  /** Returns the time at which the contact ends. */
  private long openLink(Hop hop) {
    network.getRadio().openLink(hop.giver, hop.taker);
    return contactMicros == Long.MAX_VALUE ? contactMicros : network.getNowMicros() + contactMicros;
  }

  private long computeAirMicros(long byteCount) {
    return byteCount * Micros.SECOND / bytesPerSecond;
  }
}
