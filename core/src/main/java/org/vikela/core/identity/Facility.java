package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What a roster entry states about a shared address. The lists hold device indexes.
 *
 * @param keyGeneration how often the key pair has been rotated
 * @param memberIndexes the devices that hold the key and receive the facility's notes
 * @param suspendedIndexes revoked members, which rejoin when their handset is replaced
 * @param aliasIndexes the devices whose ids address the facility in new notes
 */
public record Facility(
    int keyGeneration,
    List<Integer> memberIndexes,
    List<Integer> suspendedIndexes,
    List<Integer> aliasIndexes) {
  /** The limit on each list, which keeps an entry within one frame. */
  public static final int MAX_MEMBERS = 64;

  private static final int KEY_GENERATION_TAG = 1;
  private static final int MEMBERS_TAG = 2;
  private static final int SUSPENDED_TAG = 3;
  private static final int ALIASES_TAG = 4;

  /** Creates a facility with its first key. */
  public Facility(List<Integer> memberIndexes) {
    this(0, memberIndexes, Collections.emptyList(), Collections.emptyList());
  }

  static Facility decode(FieldReader fields) {
    return new Facility(
        fields.getBounded(KEY_GENERATION_TAG, Member.MAX_VERSION),
        readIndexes(fields.getSection(MEMBERS_TAG)),
        readIndexes(fields.getSection(SUSPENDED_TAG)),
        readIndexes(fields.getSection(ALIASES_TAG)));
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeVarint(KEY_GENERATION_TAG, keyGeneration)
        .writeBytes(MEMBERS_TAG, encodeIndexes(memberIndexes))
        .writeBytes(SUSPENDED_TAG, encodeIndexes(suspendedIndexes))
        .writeBytes(ALIASES_TAG, encodeIndexes(aliasIndexes));
  }

  /** Returns a new set of the members and the suspended members. */
  public SortedSet<Integer> listAssignedIndexes() {
    SortedSet<Integer> indexes = new TreeSet<>(memberIndexes);
    indexes.addAll(suspendedIndexes);
    return indexes;
  }

  private static byte[] encodeIndexes(List<Integer> indexes) {
    ByteWriter writer = new ByteWriter();
    indexes.forEach(writer::writeVarint);
    return writer.toByteArray();
  }

  private static List<Integer> readIndexes(ByteReader reader) {
    List<Integer> indexes = new ArrayList<>();
    while (reader.hasRemaining()) {
      indexes.add(reader.readBounded(Member.MAX_VERSION));
    }
    return Collections.unmodifiableList(indexes);
  }
}
