package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What one roster entry has of a {@link CatalogCut}.
 *
 * @param cutId a hash of the whole cut, which tells the parts of concurrent cuts apart
 */
record CutPart(
    int index,
    int generation,
    long cutId,
    int partIndex,
    int partCount,
    boolean isFinal,
    List<Long> hashes) {
  /** Keeps an entry within the 64 KiB of a record in the commit counter. */
  private static final int MAX_HASH_COUNT = 4_096;

  private static final int INDEX_TAG = 1;
  private static final int GENERATION_TAG = 2;
  private static final int PART_INDEX_TAG = 3;
  private static final int PART_COUNT_TAG = 4;
  private static final int FINAL_TAG = 5;
  private static final int HASHES_TAG = 6;
  private static final int CUT_ID_TAG = 7;

  /** Returns at least one part. */
  static List<CutPart> splitCut(Member handset, CatalogCut cut) {
    List<Long> hashes = new ArrayList<>(new TreeSet<>(cut.entryHashes()));
    int partCount = Math.max(1, (hashes.size() + MAX_HASH_COUNT - 1) / MAX_HASH_COUNT);
    long cutId = Hashes.computeId(EntryIds.encode(hashes)) + cut.state().name().hashCode();
    List<CutPart> parts = new ArrayList<>();
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      int offset = partIndex * MAX_HASH_COUNT;
      parts.add(
          new CutPart(
              handset.index(),
              handset.generation(),
              cutId,
              partIndex,
              partCount,
              cut.state() == CatalogCut.State.FINAL,
              hashes.subList(offset, Math.min(hashes.size(), offset + MAX_HASH_COUNT))));
    }
    return parts;
  }

  static CutPart decode(FieldReader fields) {
    return new CutPart(
        fields.getBounded(INDEX_TAG, Member.MAX_VERSION),
        fields.getBounded(GENERATION_TAG, Member.MAX_GENERATION),
        fields.getLong(CUT_ID_TAG, 0),
        fields.getBounded(PART_INDEX_TAG, Member.MAX_VERSION),
        fields.getBounded(PART_COUNT_TAG, Member.MAX_VERSION),
        fields.getBoolean(FINAL_TAG),
        EntryIds.read(fields.getSection(HASHES_TAG)));
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeVarint(INDEX_TAG, index)
        .writeVarint(GENERATION_TAG, generation)
        .writeLong(CUT_ID_TAG, cutId)
        .writeVarint(PART_INDEX_TAG, partIndex)
        .writeVarint(PART_COUNT_TAG, partCount)
        .writeBoolean(FINAL_TAG, isFinal)
        .writeBytes(HASHES_TAG, EntryIds.encode(hashes));
  }
}
