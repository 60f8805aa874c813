package org.vikela.scenario;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An interval in which two devices are in range.
 *
 * @param deviceA the smaller device index; the constructor swaps the two if necessary
 * @param bytesPerSecond the unicast rate, or {@link #DEFAULT_RATE} for the radio's setting
 */
public record Contact(
    long startMicros, long endMicros, int deviceA, int deviceB, long bytesPerSecond)
    implements Comparable<Contact> {
  public static final long DEFAULT_RATE = 0;

  private static final Comparator<Contact> TIE_BREAK =
      Comparator.comparingInt(Contact::deviceA)
          .thenComparingInt(Contact::deviceB)
          .thenComparingLong(Contact::endMicros)
          .thenComparingLong(Contact::bytesPerSecond);

  public Contact {
    int smaller = Math.min(deviceA, deviceB);
    deviceB = Math.max(deviceA, deviceB);
    deviceA = smaller;
  }

  public Contact(long startMicros, long endMicros, int deviceA, int deviceB) {
    this(startMicros, endMicros, deviceA, deviceB, DEFAULT_RATE);
  }

  /**
   * Sorts {@code contacts} in place, removes empty ones and merges those of one pair that overlap
   * or touch. A merged contact has the rate of its earliest part. Costs O(n log n).
   */
  public static void sortAndMerge(List<Contact> contacts) {
    contacts.removeIf(contact -> contact.endMicros <= contact.startMicros);
    Collections.sort(contacts);
    Long2IntMap lastIndexByPair = new Long2IntOpenHashMap();
    int mergedCount = 0;
    for (int index = 0; index < contacts.size(); index++) {
      Contact contact = contacts.get(index);
      int lastIndex = lastIndexByPair.getOrDefault(contact.pairKey(), -1);
      if (lastIndex < 0 || contacts.get(lastIndex).endMicros < contact.startMicros) {
        lastIndexByPair.put(contact.pairKey(), mergedCount);
        contacts.set(mergedCount++, contact);
      } else if (contacts.get(lastIndex).endMicros < contact.endMicros) {
        contacts.set(lastIndex, contacts.get(lastIndex).withEndMicros(contact.endMicros));
      }
    }
    contacts.subList(mergedCount, contacts.size()).clear();
  }

  /** Returns the endpoint that is not {@code device}. */
  public int getPeer(int device) {
    return device == deviceA ? deviceB : deviceA;
  }

  /** Returns a key that identifies the pair of devices. */
  public long pairKey() {
    return ((long) deviceA << Integer.SIZE) | deviceB;
  }

  public Contact withEndMicros(long newEndMicros) {
    return new Contact(startMicros, newEndMicros, deviceA, deviceB, bytesPerSecond);
  }

  /** Orders by start time, then by device indexes. */
  @Override
  public int compareTo(Contact other) {
    return startMicros == other.startMicros
        ? TIE_BREAK.compare(this, other)
        : Long.compare(startMicros, other.startMicros);
  }
}
