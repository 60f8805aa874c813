package org.vikela.core.crowd.beacon;

import org.jspecify.annotations.Nullable;
import org.vikela.core.session.BeaconSection;
import org.vikela.core.session.Neighbor;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * A member of a crowd as of its latest beacon, which is not authenticated. Fields are decoded on
 * demand, because most beacons are replaced before their lists are read.
 */
public record Attendee(Neighbor neighbor, CrowdHeader header, Status status) {
  private static final int FIELD_COUNT = Field.values().length;

  /**
   * Returns null if {@code neighbor} is not in a crowd. The header's phase is converted to this
   * device's clock. After this call, {@link #listEntries} cannot fail.
   */
  public static @Nullable Attendee decode(Neighbor neighbor) {
    ByteReader section = neighbor.readSection(BeaconSection.CROWD);
    if (!section.hasRemaining()) {
      return null;
    }
    ByteReader control = section.readSection();
    for (int index = 1; index < FIELD_COUNT; index++) {
      section.readSection();
    }
    long offsetMicros = neighbor.beacon().receiverMicros() - neighbor.beacon().senderMicros();
    return new Attendee(
        neighbor, CrowdHeader.read(control).shiftPhase(offsetMicros), Status.read(control));
  }

  /** Returns whether {@code neighbor} sent a well-formed crowd section. */
  public static boolean isInCrowd(Neighbor neighbor) {
    try {
      return decode(neighbor) != null;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  public int getIndex() {
    return neighbor.member().index();
  }

  public int getVillage() {
    return neighbor.member().villageIndex();
  }

  public long getHeardMicros() {
    return neighbor.beacon().receiverMicros();
  }

  /** Returns the schedule if the sender claims to coordinate, and otherwise null. */
  public @Nullable Schedule readSchedule() {
    return header.term().coordinator() == getIndex()
        ? Schedule.read(readField(Field.SCHEDULE))
        : null;
  }

  public long[] listEntries(Field field) {
    ByteReader reader = readField(field);
    long[] entries = new long[reader.getRemainingBytes() / field.getEntryBytes()];
    for (int index = 0; index < entries.length; index++) {
      entries[index] = reader.readFixed(field.getEntryBytes());
    }
    return entries;
  }

  /** Returns whether {@code field} lists the low bytes of {@code entry}. */
  public boolean hasEntry(Field field, long entry) {
    long lowBytes = entry & (-1L >>> (Long.SIZE - field.getEntryBytes() * Byte.SIZE));
    for (long listed : listEntries(field)) {
      if (listed == lowBytes) {
        return true;
      }
    }
    return false;
  }

  public ByteReader readField(Field field) {
    ByteReader section = neighbor.readSection(BeaconSection.CROWD);
    for (int index = 0; index < field.ordinal(); index++) {
      section.readSection();
    }
    return section.readSection();
  }
}
