package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Contact;

/** The contacts and gatherings that a radio is in now. Iteration is in order of entry. */
final class Range {
  /** A pairwise contact that has begun, and when this radio first heard the peer. */
  static final class ActiveContact {
    final Contact contact;
    long heardMicros = HistoryRecord.NEVER;

    ActiveContact(Contact contact) {
      this.contact = contact;
    }
  }

  /** A radio's attendance at a gathering. */
  record Presence(Venue venue, Radio radio, long startMicros, long endMicros) {}

  final Map<Radio, ActiveContact> contacts = new LinkedHashMap<>();
  final List<Presence> presences = new ArrayList<>();

  /** Returns the gathering that this radio's transmissions are accounted to. */
  @Nullable Venue findVenue() {
    return presences.isEmpty() ? null : presences.get(0).venue();
  }

  /** Returns since when {@code peer} has been in range, or never if it is not. */
  long findRangeStart(Radio peer) {
    ActiveContact active = contacts.get(peer);
    return Math.min(
        findSharedVenueStart(peer),
        active == null ? EventQueue.NEVER : active.contact.startMicros());
  }

  boolean contains(Radio peer) {
    return findRangeStart(peer) != EventQueue.NEVER;
  }

  boolean sharesVenue(Radio peer) {
    return findSharedVenueStart(peer) != EventQueue.NEVER;
  }

  /** Returns whether exactly the other attendees of one gathering are in range. */
  boolean isOneVenue() {
    return presences.size() == 1 && contacts.isEmpty();
  }

  /** Returns each radio in range once, and this one too if it is in a gathering. */
  List<Radio> listRadios() {
    if (isOneVenue()) {
      return presences.get(0).venue().getRadios();
    }
    Set<Radio> radios = new LinkedHashSet<>(contacts.keySet());
    presences.forEach(presence -> radios.addAll(presence.venue().getRadios()));
    return List.copyOf(radios);
  }

  private long findSharedVenueStart(Radio peer) {
    long startMicros = EventQueue.NEVER;
    for (Presence own : presences) {
      for (Presence other : peer.range.presences) {
        if (own.venue() == other.venue()) {
          startMicros = Math.min(startMicros, Math.max(own.startMicros(), other.startMicros()));
        }
      }
    }
    return startMicros;
  }
}
