package org.vikela.core.file.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The villages that fetch and keep a title. Any publisher may sign it. It is no part of a listing,
 * so it cannot revive a title that was withdrawn meanwhile.
 *
 * @param revision one more than that of any assignment of the title that the publisher knew, or 0
 *     in a restatement
 * @param context null if release 0.4.0 signed it. It then supersedes the title's lower revisions,
 *     and all assignments of its earlier versions.
 */
record Assignment(FileId id, long revision, VillageSet villages, @Nullable Context context)
    implements Statement {
  private static final int VILLAGES_TAG = 2;
  private static final int REVISION_TAG = 3;
  private static final int CONTEXT_TAG = 5;

  /**
   * What the signer knew.
   *
   * @param supersededRevisions the highest revision that applied to the title from each source,
   *     which is a log's nonce plus the assigned title's key
   * @param successorKeys the keys of the title's later versions, which do not inherit the
   *     assignment
   * @param restated whether it only repeats inherited villages for release 0.4.0, and so has no
   *     effect here
   */
  record Context(Map<Long, Long> supersededRevisions, List<Long> successorKeys, boolean restated) {
    private static final int SUPERSEDED_TAG = 1;
    private static final int SUCCESSOR_TAG = 2;
    private static final int RESTATED_TAG = 3;

    static Context read(FieldReader fields) {
      Map<Long, Long> revisions = new TreeMap<>();
      for (byte[] pair : fields.listBytes(SUPERSEDED_TAG)) {
        ByteReader reader = new ByteReader(pair);
        revisions.put(reader.readLong(), reader.readVarint());
      }
      return new Context(
          revisions, List.copyOf(fields.listLongs(SUCCESSOR_TAG)), fields.hasField(RESTATED_TAG));
    }

    FieldWriter encodeFields() {
      FieldWriter fields = new FieldWriter();
      supersededRevisions.forEach(
          (source, revision) ->
              fields.writeBytes(
                  SUPERSEDED_TAG,
                  new ByteWriter().writeLong(source).writeVarint(revision).toByteArray()));
      successorKeys.forEach(key -> fields.writeLong(SUCCESSOR_TAG, key));
      return restated ? fields.writeVarint(RESTATED_TAG, 1) : fields;
    }
  }

  static Assignment read(FieldReader fields) {
    return new Assignment(
        FileId.read(fields.getSection(ASSIGNED_ID_TAG)),
        fields.getBounded(REVISION_TAG, Integer.MAX_VALUE),
        VillageSet.read(fields.getSection(VILLAGES_TAG)),
        fields.hasField(CONTEXT_TAG) ? Context.read(fields.getFields(CONTEXT_TAG)) : null);
  }

  @Override
  public long ttlMicros() {
    return PublishOptions.NO_EXPIRY;
  }

  @Override
  public FieldWriter encodeFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(ASSIGNED_ID_TAG, id.toBytes())
            .writeBytes(VILLAGES_TAG, villages.encode())
            .writeVarint(REVISION_TAG, revision);
    return context == null ? fields : fields.writeFields(CONTEXT_TAG, context.encodeFields());
  }
}
