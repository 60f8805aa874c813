package org.vikela.core.message.note;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The disk that a facility's receipt names: that of the member with {@code deviceIndex}, in {@code
 * incarnation}. It is not signed, so it decides warnings and rerouting, and never a deletion.
 *
 * @param joinedGeneration the generation of the facility's key when the member last joined. Each
 *     removal rotates that key, so this tells her membership from one after a readmission.
 */
public record Holder(int deviceIndex, long incarnation, int joinedGeneration) {
  private static final int HOLDERS_TAG = 1;

  public Holder(int deviceIndex, long incarnation) {
    this(deviceIndex, incarnation, 0);
  }

  public static Holder read(ByteReader reader) {
    return new Holder(
        reader.readBounded(Member.MAX_VERSION),
        reader.readVarint(),
        reader.readBounded(Member.MAX_VERSION));
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(deviceIndex).writeVarint(incarnation).writeVarint(joinedGeneration);
  }

  /**
   * Ends {@code record} with the holders of its {@code items}. The trailer is one tagged field of
   * item indexes and holders, which release 0.5.0 skips. It is omitted if no item has a holder.
   */
  public static <T> ByteWriter writeTrailer(
      ByteWriter record, List<T> items, Function<T, @Nullable Holder> holderGetter) {
    ByteWriter section = new ByteWriter(0);
    for (int index = 0; index < items.size(); index++) {
      Holder holder = holderGetter.apply(items.get(index));
      if (holder != null) {
        holder.write(section.writeVarint(index));
      }
    }
    if (section.size() > 0) {
      new FieldWriter(record).writeBytes(HOLDERS_TAG, section.toByteArray());
    }
    return record;
  }

  /** Reads the rest of {@code record}, and replaces each of its {@code items} that has a holder. */
  public static <T> void readTrailer(
      ByteReader record, List<T> items, BiFunction<T, Holder, T> holderSetter) {
    FieldReader fields = new FieldReader(record);
    if (fields.hasField(HOLDERS_TAG)) {
      ByteReader section = fields.getSection(HOLDERS_TAG);
      while (section.hasRemaining()) {
        int index = section.readBounded(items.size() - 1);
        items.set(index, holderSetter.apply(items.get(index), read(section)));
      }
    }
  }
}
