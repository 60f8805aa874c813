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
import org.vikela.scenario.Attendance;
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

  /** A radio's current row of a gathering, which it has attended since {@code startMicros}. */
  record Presence(ActiveGathering gathering, Attendance attendance, long startMicros) {}

  final Map<Radio, ActiveContact> contacts = new LinkedHashMap<>();
  final List<Presence> presences = new ArrayList<>();
  private final Radio radio;
  private final double rangeMeters;
  private long lastEntryMicros;
  private @Nullable List<Radio> cachedRadios;

  Range(Radio radio, double rangeMeters) {
    this.radio = radio;
    this.rangeMeters = rangeMeters;
  }

  void addContact(Radio peer, Contact contact) {
    contacts.put(peer, new ActiveContact(contact));
    lastEntryMicros = contact.startMicros();
  }

  void addPresence(Presence presence) {
    presences.add(presence);
    lastEntryMicros = Math.max(lastEntryMicros, presence.startMicros());
  }

  @Nullable Presence findPresence(ActiveGathering gathering) {
    return presences.stream()
        .filter(presence -> presence.gathering() == gathering)
        .findFirst()
        .orElse(null);
  }

  /** Returns the gathering that this radio's transmissions are accounted to. */
  @Nullable ActiveGathering findGathering() {
    return presences.isEmpty() ? null : presences.get(0).gathering();
  }

  boolean isEmpty() {
    return contacts.isEmpty() && presences.isEmpty();
  }

  boolean contains(Radio peer) {
    return contacts.containsKey(peer) || sharesGathering(peer);
  }

  /** Returns whether {@code peer} is in range within a gathering. */
  boolean sharesGathering(Radio peer) {
    return findSharedStart(peer) != EventQueue.NEVER;
  }

  /** Returns whether {@code peer}, which is in range, already was at {@code timeMicros}. */
  boolean wasInRange(Radio peer, long timeMicros) {
    if (timeMicros >= lastEntryMicros && timeMicros >= peer.range.lastEntryMicros) {
      return true;
    }
    ActiveContact active = contacts.get(peer);
    return (active != null && active.contact.startMicros() <= timeMicros)
        || findSharedStart(peer) <= timeMicros;
  }

  void markHeard(Radio peer, long timeMicros) {
    ActiveContact active = contacts.isEmpty() ? null : contacts.get(peer);
    if (active != null) {
      active.heardMicros = Math.min(active.heardMicros, timeMicros);
    }
  }

  /**
   * Returns {@code bytesPerSecond}, or the rate of the contact with {@code peer} if that is less.
   */
  long capRate(Radio peer, long bytesPerSecond) {
    ActiveContact active = contacts.get(peer);
    return active == null || active.contact.bytesPerSecond() == Contact.DEFAULT_RATE
        ? bytesPerSecond
        : Math.min(bytesPerSecond, active.contact.bytesPerSecond());
  }

  /**
   * Returns this radio and each radio in range, once. Distinct radios may call this in parallel.
   */
  List<Radio> listRadios() {
    if (cachedRadios == null) {
      cachedRadios = collectRadios();
    }
    return cachedRadios;
  }

  /** Must follow each change of the radios in range. Lists that were returned do not change. */
  void invalidateRadios() {
    cachedRadios = null;
  }

  private List<Radio> collectRadios() {
    if (contacts.isEmpty() && presences.size() == 1) {
      return presences.get(0).gathering().listRadiosNear(presences.get(0).attendance());
    }
    Set<Radio> radios = new LinkedHashSet<>(contacts.keySet());
    radios.add(radio);
    presences.forEach(
        presence -> radios.addAll(presence.gathering().listRadiosNear(presence.attendance())));
    return new ArrayList<>(radios);
  }

  private long findSharedStart(Radio peer) {
    long startMicros = EventQueue.NEVER;
    for (Presence own : presences) {
      for (Presence other : peer.range.presences) {
        if (own.gathering() == other.gathering()
            && own.attendance().isInRange(other.attendance(), rangeMeters)) {
          startMicros = Math.min(startMicros, Math.max(own.startMicros(), other.startMicros()));
        }
      }
    }
    return startMicros;
  }
}
