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
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.time.MonotonicClock;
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
  private final Map<String, Venue> venuesByPlace = new HashMap<>();
  private final CommandInterpreter interpreter;
  private final CommandPrefetcher prefetcher = new CommandPrefetcher();

  public Medium(RadioContext context) {
    this.context = context;
    airtime = new Airtime(context.queue());
    interpreter = new CommandInterpreter(context, airtime, radios);
  }

  /** Adds a radio, which is off until {@link Radio#setPowered}. */
  public Radio attachRadio(
      DeviceState state, MonotonicClock clock, Consumer<List<TimedEvent>> eventSink) {
    Radio radio = new Radio(context, airtime, state, clock, eventSink);
    radios.put(radio.address, radio);
    return radio;
  }

  /** Removes a radio that has nobody in range. */
  public void detachRadio(Radio radio) {
    radio.detach();
    radios.remove(radio.address);
  }

  /** Changes nothing, but makes {@link #executeCommand} faster on the calling thread. */
  public void prefetchCommands(Radio radio, List<RadioCommand> commands) {
    prefetcher.prefetchCommands(radio, commands);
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

  public void beginContact(Contact contact) {
    Radio first = radios.get(contact.deviceA());
    Radio second = radios.get(contact.deviceB());
    if (first != null && second != null) {
      first.range.contacts.put(second, new Range.ActiveContact(contact));
      second.range.contacts.put(first, new Range.ActiveContact(contact));
      airtime.handleRangeChange(first);
      airtime.handleRangeChange(second);
      BeaconSearch.startPair(context, first, second, contact.endMicros());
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
      airtime.handleRangeChange(first);
      airtime.handleRangeChange(second);
      separateIfOutOfRange(first, second, contact.startMicros());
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
        .forEach(
            row ->
                beginAttendance(new Attendance(nowMicros, row.endMicros(), device, row.place())));
  }

  /** Ends every contact and attendance of {@code radio}, which is off, before its time. */
  public void leaveRange(Radio radio) {
    for (Radio peer : radio.range.contacts.keySet()) {
      peer.range.contacts.remove(radio);
      airtime.handleRangeChange(peer);
    }
    radio.range.contacts.clear();
    List.copyOf(radio.range.presences).forEach(presence -> presence.venue().removeAttendee(radio));
    airtime.handleRangeChange(radio);
  }

  public void beginGathering(Gathering gathering) {
    venuesByPlace.put(gathering.place(), new Venue(context, airtime, gathering));
  }

  public void endGathering(Gathering gathering) {
    getVenue(gathering.place()).recordTotals();
  }

  public void beginAttendance(Attendance attendance) {
    Radio radio = radios.get(attendance.device());
    if (radio != null) {
      getVenue(attendance.place()).addAttendee(radio, attendance);
      airtime.handleRangeChange(radio);
    }
  }

  public void endAttendance(Attendance attendance) {
    Radio radio = radios.get(attendance.device());
    if (radio != null) {
      Venue venue = getVenue(attendance.place());
      venue.removeAttendee(radio);
      airtime.handleRangeChange(radio);
      for (Range.Presence other : venue.getPresences()) {
        separateIfOutOfRange(
            radio, other.radio(), Math.max(attendance.startMicros(), other.startMicros()));
      }
    }
  }

  private Venue getVenue(String place) {
    return Objects.requireNonNull(venuesByPlace.get(place));
  }

  private static void separateIfOutOfRange(Radio first, Radio second, long rangeStartMicros) {
    if (!first.range.contains(second)) {
      first.broadcasts.deliverSentFrames(second, rangeStartMicros);
      second.broadcasts.deliverSentFrames(first, rangeStartMicros);
      for (LinkEnd link : List.copyOf(first.links)) {
        if (link.peerAddress == second.address) {
          link.cutLink();
        }
      }
    }
  }
}
