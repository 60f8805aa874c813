package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.vikela.core.platform.RadioCommand;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.uplink.Group;
import org.vikela.replay.uplink.Packet;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Gathering;

/**
 * The radios of one encounter and the range between them. A device that is absent because its
 * replayer failed has no radio, and its contacts have no effect.
 */
public final class Medium {
  private final RadioContext context;
  private final Airtime airtime;
  private final Int2ObjectMap<Radio> radios = new Int2ObjectOpenHashMap<>(2);
  private final Map<String, ActiveGathering> gatheringsByPlace = new HashMap<>();
  private final CommandInterpreter interpreter = new CommandInterpreter(radios);
  private final ScanQueue scanQueue;
  private final Group group;

  public Medium(RadioContext context, Group group) {
    this.group = group;
    this.context = context;
    airtime = new Airtime(context);
    scanQueue = new ScanQueue(context);
  }

  /** Adds a radio, which is off until {@link Radio#setPowered}. */
  public Radio attachRadio(
      Handover handover, long stayStartMicros, Consumer<List<TimedEvent>> eventSink) {
    DeviceState state = handover.state();
    Reception reception = new Reception(context.queue(), group, handover, stayStartMicros);
    Radio radio = new Radio(context, airtime, scanQueue, state, reception, eventSink);
    radios.put(radio.address, radio);
    radio.restoreState(state.radio(), handover.gateway());
    return radio;
  }

  /** Removes a radio that has nobody in range. */
  public void detachRadio(Radio radio) {
    radio.markDetached();
    radios.remove(radio.address);
  }

  public void executeCommand(Radio radio, RadioCommand command) {
    interpreter.executeCommand(radio, command);
  }

  /** Returns when the next frame ends, or never. Must be called before time advances. */
  public long getFrameEndMicros() {
    return airtime.getFrameEndMicros();
  }

  public void endNextFrame() {
    airtime.endNextFrame();
  }

  /** Passes the group's next packet to its destination. */
  public void deliverNextPacket() {
    Packet packet = group.takeNextPacket();
    radios.get(packet.getDestination()).receivePacket(packet);
  }

  public void beginContact(Contact contact) {
    Radio first = radios.get(contact.deviceA());
    Radio second = radios.get(contact.deviceB());
    if (first != null && second != null) {
      first.range.addContact(second, contact);
      second.range.addContact(first, contact);
      applyRangeChange(List.of(first, second));
    }
  }

  public void endContact(Contact contact) {
    Radio first = radios.get(contact.deviceA());
    Radio second = radios.get(contact.deviceB());
    long heardMicros = HistoryRecord.NEVER;
    if (first != null && second != null) {
      heardMicros =
          Math.min(
              Objects.requireNonNull(first.range.contacts.remove(second)).heardMicros,
              Objects.requireNonNull(second.range.contacts.remove(first)).heardMicros);
      applyRangeChange(List.of(first, second));
    }
    context
        .history()
        .accept(
            new HistoryRecord.ContactEnded(
                contact.deviceA(),
                contact.deviceB(),
                contact.startMicros(),
                contact.endMicros(),
                heardMicros));
  }

  /**
   * Begins those of {@code contacts} and {@code gatherings} that {@code device} is in the middle
   * of.
   */
  public void enterRange(int device, List<Contact> contacts, List<Gathering> gatherings) {
    long nowMicros = context.getNowMicros();
    for (Contact row : contacts) {
      if ((row.deviceA() == device || row.deviceB() == device)
          && row.startMicros() <= nowMicros
          && nowMicros < row.endMicros()) {
        beginContact(
            new Contact(
                nowMicros, row.endMicros(), row.deviceA(), row.deviceB(), row.bytesPerSecond()));
      }
    }
    gatherings.stream()
        .flatMap(gathering -> gathering.attendances().stream())
        .filter(row -> row.device() == device)
        .filter(row -> row.startMicros() <= nowMicros && nowMicros < row.endMicros())
        .forEach(row -> beginAttendance(row.withInterval(nowMicros, row.endMicros())));
  }

  /** Ends every contact and attendance of {@code radio}, which is off, before its time. */
  public void leaveRange(Radio radio) {
    List<Radio> affected = radio.range.listRadios();
    radio.range.contacts.keySet().forEach(peer -> peer.range.contacts.remove(radio));
    radio.range.contacts.clear();
    List.copyOf(radio.range.presences)
        .forEach(presence -> presence.gathering().removeAttendee(radio));
    applyRangeChange(affected);
  }

  public void beginGathering(Gathering gathering) {
    gatheringsByPlace.put(gathering.place(), new ActiveGathering(context, gathering));
  }

  public void endGathering(Gathering gathering) {
    getGathering(gathering.place()).recordTotals();
  }

  /** Adds a device to a gathering, or moves it if its previous row ends now. */
  public void beginAttendance(Attendance attendance) {
    Radio radio = radios.get(attendance.device());
    if (radio != null) {
      List<Radio> affected = radio.range.listRadios();
      getGathering(attendance.place()).putAttendee(radio, attendance);
      applyRangeChange(affected);
      applyRangeChange(radio.range.listRadios());
    }
  }

  /** Removes a device from a gathering, unless a later row has moved it. */
  public void endAttendance(Attendance attendance) {
    Radio radio = radios.get(attendance.device());
    if (radio == null) {
      return;
    }
    Range.Presence presence = radio.range.findPresence(getGathering(attendance.place()));
    if (presence != null && presence.attendance().endMicros() == attendance.endMicros()) {
      List<Radio> affected = radio.range.listRadios();
      presence.gathering().removeAttendee(radio);
      applyRangeChange(affected);
    }
  }

  private ActiveGathering getGathering(String place) {
    return Objects.requireNonNull(gatheringsByPlace.get(place));
  }

  private void applyRangeChange(List<Radio> affected) {
    airtime.handleRangeChange();
    affected.forEach(radio -> radio.range.invalidateRadios());
    affected.forEach(Radio::checkRange);
  }
}
