package org.vikela.cli.hub;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.apache.commons.io.IOUtils;
import org.vikela.core.Device;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.radio.Uptime;
import org.vikela.runtime.uplink.UplinkStream;

/** A real device on mains power, with its store in memory and its uplinks on real sockets. */
final class LoadSite {
  private static final DeviceSettings SETTINGS =
      new DeviceSettings(
          RadioProfile.LAN,
          DeviceSettings.DEFAULT.urgentCopyLimit(),
          DeviceSettings.DEFAULT.routineCopyLimit(),
          DeviceSettings.DEFAULT.cacheBytes(),
          DeviceSettings.DEFAULT.fileScale(),
          DeviceSettings.DEFAULT.policies());

  /** One non-blocking connection. */
  final class Uplink {
    private final long linkId = nextLinkId++;
    private final UplinkStream stream = new UplinkStream(linkId, true);
    private final Deque<ByteBuffer> unsent = new ArrayDeque<>();
    private final String endpoint;
    private final SocketChannel channel = SocketChannel.open();
    private final SelectionKey key;
    private boolean opened;

    private Uplink(String endpoint) throws IOException {
      this.endpoint = endpoint;
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = channel.register(thread.getSelector(), SelectionKey.OP_CONNECT, this);
    }

    void handleReadiness(ByteBuffer buffer) {
      try {
        if (!opened && channel.finishConnect()) {
          opened = true;
          key.interestOps(SelectionKey.OP_READ);
          events.add(new RadioEvent.UplinkOpened(linkId, endpoint));
        } else if (opened && channel.read(buffer.clear()) < 0) {
          failLink();
        } else if (opened && buffer.position() > 0) {
          events.addAll(stream.readInput(buffer.flip(), Uptime.getMicros()));
        }
      } catch (IOException e) {
        failLink();
      }
      thread.requestStep(LoadSite.this);
    }

    private void writeOutput() {
      byte[] bytes = stream.takeOutput();
      if (bytes.length > 0) {
        unsent.add(ByteBuffer.wrap(bytes));
      } else if (unsent.isEmpty()) {
        return;
      }
      try {
        channel.write(unsent.toArray(ByteBuffer[]::new));
        unsent.removeIf(buffer -> !buffer.hasRemaining());
        key.interestOps(SelectionKey.OP_READ | (unsent.isEmpty() ? 0 : SelectionKey.OP_WRITE));
      } catch (IOException e) {
        failLink();
      }
    }

    private void failLink() {
      closeLink();
      events.add(
          opened ? new RadioEvent.LinkClosed(linkId) : new RadioEvent.UplinkFailed(endpoint));
      thread.requestStep(LoadSite.this);
    }

    private void closeLink() {
      uplinksById.remove(linkId);
      IOUtils.closeQuietly(channel);
    }
  }

  /** Passes each commit's events to the site. */
  private record ObservedStore(MemoryStore rows, List<AuditEvent> events) implements Store {
    @Override
    public byte[] get(Table table, byte[] key) {
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
      rows.scan(table, visitor);
    }

    @Override
    public void commit(WriteBatch batch) {
      rows.commit(batch);
      events.addAll(batch.events());
    }

    @Override
    public long getFreeBytes() {
      return rows.getFreeBytes();
    }
  }

  private final Identity identity;
  private final LoadThread thread;
  private final NoteLedger ledger;
  private final Device device;
  private final List<AuditEvent> auditEvents = new ArrayList<>();
  private final Map<Long, Uplink> uplinksById = new HashMap<>();
  private List<RadioEvent> events = new ArrayList<>();
  private long nextLinkId;
  private long inboxIndex;

  /** Loads the device, which has no network yet. */
  LoadSite(Identity identity, LoadThread thread, NoteLedger ledger) {
    this.identity = identity;
    this.thread = thread;
    this.ledger = ledger;
    Store store = new ObservedStore(new MemoryStore(), auditEvents);
    Platform platform = new Platform(store, new MemoryCounter(), new SplittableRandom()::nextBytes);
    device = new Device(identity, SETTINGS, platform, takeReading());
    device.step(takeReading(), List.of());
  }

  int getIndex() {
    return identity.index();
  }

  String getDeviceId() {
    return identity.getMember().enrolment().deviceId();
  }

  /** Reports the network's state, and cuts the uplinks if it is gone. */
  void setNetwork(boolean available) {
    if (!available) {
      List.copyOf(uplinksById.values()).forEach(Uplink::failLink);
    }
    events.add(new RadioEvent.NetworkChanged(available, false));
    thread.requestStep(this);
  }

  void sendNote(NoteLedger.Note note, String destinationId) {
    NoteRequest request = NoteRequest.of(destinationId, note.createBody(), note.priority);
    ledger.recordSaved(
        device.call(takeReading(), services -> services.messages().send(request)).messageId(),
        note);
    thread.requestStep(this);
  }

  /** Returns the monotonic time of the next timer. */
  long runStep() {
    List<RadioEvent> batch = events;
    events = new ArrayList<>();
    DeviceOutput output = device.step(takeReading(), batch);
    checkAuditEvents();
    output.commands().forEach(this::executeCommand);
    List.copyOf(uplinksById.values()).forEach(Uplink::writeOutput);
    return output.nextTimerMicros();
  }

  private void checkAuditEvents() {
    boolean appended = false;
    for (AuditEvent event : auditEvents) {
      if (event instanceof NoteEvent.OutboxStateChanged changed) {
        if (changed.state() == OutboxState.DELIVERED) {
          ledger.recordReceipt(changed.messageId());
        } else if (changed.state() != OutboxState.SAVED) {
          ledger.recordViolation(changed.toString());
        }
      }
      appended |=
          event instanceof NoteEvent.MessageAppended || event instanceof NoteEvent.GapAppended;
    }
    auditEvents.clear();
    if (appended) {
      for (InboxEntry entry :
          device.call(
              takeReading(),
              services -> services.messages().readInbox(inboxIndex, Integer.MAX_VALUE))) {
        inboxIndex = entry.index();
        ledger.recordEntry(identity.index(), entry);
      }
    }
  }

  private void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.OpenUplink open) {
      openUplink(open.endpoint());
    } else if (command instanceof RadioCommand.Send send
        && uplinksById.containsKey(send.linkId())) {
      uplinksById.get(send.linkId()).stream.queueFrames(send, Uptime.getMicros());
    } else if (command instanceof RadioCommand.Close close
        && uplinksById.containsKey(close.linkId())) {
      Uplink uplink = uplinksById.get(close.linkId());
      uplink.writeOutput();
      uplink.closeLink();
    } else if (command instanceof RadioCommand.Reset) {
      ledger.recordViolation(getDeviceId() + " reloaded its state");
    }
  }

  private void openUplink(String endpoint) {
    InetSocketAddress address = LanSettings.parseAddress("endpoint", endpoint, 0);
    Uplink uplink;
    try {
      uplink = new Uplink(endpoint);
    } catch (IOException e) {
      throw new UncheckedIOException("the generator may be out of file descriptors", e);
    }
    uplinksById.put(uplink.linkId, uplink);
    try {
      if (uplink.channel.connect(
          new InetSocketAddress(address.getHostString(), address.getPort()))) {
        uplink.handleReadiness(ByteBuffer.allocate(0));
      }
    } catch (IOException e) {
      uplink.failLink();
    }
  }

  private static Reading takeReading() {
    return new Reading(
        Uptime.getMicros(),
        System.currentTimeMillis(),
        RadioProfile.Budget.UNLIMITED.joules(),
        Micros.DAY);
  }
}
