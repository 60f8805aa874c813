package org.vikela.core.crowd.beacon;

import java.util.EnumMap;
import java.util.Map;
import org.vikela.core.wire.ByteWriter;

/** Encodes a crowd section. Lists are truncated to the space that earlier fields leave. */
public final class SectionBuilder {
  private static final int MAX_SECTION_BYTES = 180;

  /** Keeps each length prefix to one byte. */
  private static final int MAX_FIELD_BYTES = 127;

  private final Map<Field, ByteWriter> fields = new EnumMap<>(Field.class);

  public void setControl(CrowdHeader header, Status status) {
    fields.put(Field.CONTROL, status.write(header.write(new ByteWriter())));
  }

  public void setSchedule(Schedule schedule) {
    fields.put(Field.SCHEDULE, schedule.write(new ByteWriter()));
  }

  /** Appends the low bytes of {@code entry} to the list in {@code field}. */
  public void addEntry(Field field, long entry) {
    getWriter(field).writeFixed(entry, field.getEntryBytes());
  }

  /**
   * Appends {@code page} if it fits beside all that was added before, and returns whether it did.
   */
  public boolean addPage(InventoryPage page) {
    int usedBytes = Field.values().length;
    for (ByteWriter content : fields.values()) {
      usedBytes += content.size();
    }
    byte[] encoded = page.write(new ByteWriter()).toByteArray();
    ByteWriter inventory = getWriter(Field.INVENTORY);
    boolean fits =
        encoded.length
            <= Math.min(MAX_SECTION_BYTES - usedBytes, MAX_FIELD_BYTES - inventory.size());
    if (fits) {
      inventory.writeRaw(encoded);
    }
    return fits;
  }

  public byte[] encode() {
    ByteWriter section = new ByteWriter(MAX_SECTION_BYTES);
    int freeBytes = MAX_SECTION_BYTES - Field.values().length;
    for (Field field : Field.values()) {
      byte[] content = getWriter(field).toByteArray();
      int length = Math.min(content.length, Math.min(freeBytes, MAX_FIELD_BYTES));
      length -= length % field.getEntryBytes();
      section.writeVarint(length).writeRaw(content, 0, length);
      freeBytes -= length;
    }
    return section.toByteArray();
  }

  private ByteWriter getWriter(Field field) {
    return fields.computeIfAbsent(field, key -> new ByteWriter());
  }
}
