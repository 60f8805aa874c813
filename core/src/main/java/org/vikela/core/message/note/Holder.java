package org.vikela.core.message.note;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The disk that a receipt names: that of the device with {@code deviceIndex}, in {@code
 * incarnation}.
 *
 * @param joinedGeneration the generation of the facility's key when the member last joined. Each
 *     removal rotates that key, so this tells her membership from one after a readmission.
 */
public record Holder(int deviceIndex, long incarnation, int joinedGeneration) {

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
}
