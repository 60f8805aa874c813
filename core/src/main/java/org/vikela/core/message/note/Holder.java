package org.vikela.core.message.note;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The disk that a receipt names: that of the device with {@code deviceIndex}, in {@code
 * incarnation}.
 *
 * @param joinedGeneration the generation of the facility's key when the member last joined. Each
 *     removal rotates that key, so this tells her membership from one after a readmission. It is 0
 *     if an earlier release stored or relayed the receipt.
 */
public record Holder(int deviceIndex, long incarnation, int joinedGeneration) {

  public Holder(int deviceIndex, long incarnation) {
    this(deviceIndex, incarnation, 0);
  }

  /** Reads the two fields that every release has. {@code joinedGeneration} is 0. */
  public static Holder readDisk(ByteReader reader) {
    return new Holder(reader.readBounded(Member.MAX_VERSION), reader.readVarint());
  }

  public ByteWriter writeDisk(ByteWriter writer) {
    return writer.writeVarint(deviceIndex).writeVarint(incarnation);
  }

  /** Returns this holder with the {@code joinedGeneration} that {@code reader} has. */
  public Holder readMembership(ByteReader reader) {
    return new Holder(deviceIndex, incarnation, reader.readBounded(Member.MAX_VERSION));
  }

  public static Holder read(ByteReader reader) {
    return readDisk(reader).readMembership(reader);
  }

  public ByteWriter write(ByteWriter writer) {
    return writeDisk(writer).writeVarint(joinedGeneration);
  }
}
