package org.vikela.core.identity;

import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The right of a laptop's key to enrol, edit and withdraw the devices and facilities of a district.
 *
 * @param name what headquarters calls the laptop
 * @param district empty in a programme without districts
 * @param firstIndex the first of the {@code indexCount} indexes that the laptop gives to new ids
 */
public record Delegation(
    String name, String district, PublicKeys keys, int firstIndex, int indexCount) {
  private static final int NAME_TAG = 1;
  private static final int DISTRICT_TAG = 2;
  private static final int KEYS_TAG = 3;
  private static final int FIRST_INDEX_TAG = 4;
  private static final int INDEX_COUNT_TAG = 5;

  /** Returns the number by which an entry names its signer. */
  public long id() {
    return keys.getId();
  }

  boolean containsIndex(int index) {
    return index >= firstIndex && index < firstIndex + indexCount;
  }

  static Delegation decode(FieldReader fields) {
    return new Delegation(
        fields.getString(NAME_TAG),
        fields.getString(DISTRICT_TAG),
        PublicKeys.read(fields.getSection(KEYS_TAG)),
        fields.getBounded(FIRST_INDEX_TAG, Member.MAX_VERSION),
        fields.getBounded(INDEX_COUNT_TAG, Member.MAX_VERSION));
  }

  FieldWriter encode() {
    ByteWriter encodedKeys = new ByteWriter();
    keys.write(encodedKeys);
    return new FieldWriter()
        .writeString(NAME_TAG, name)
        .writeString(DISTRICT_TAG, district)
        .writeBytes(KEYS_TAG, encodedKeys.toByteArray())
        .writeVarint(FIRST_INDEX_TAG, firstIndex)
        .writeVarint(INDEX_COUNT_TAG, indexCount);
  }
}
