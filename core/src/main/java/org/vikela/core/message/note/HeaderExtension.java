package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** The tagged fields of a header. Carriers pass them on as they are, known or not. */
public record HeaderExtension(byte[] fields) {
  public static final HeaderExtension NONE = new HeaderExtension(new byte[0]);

  /** The limit on the earlier epochs that a sender lists. */
  public static final int MAX_EARLIER_EPOCHS = 256;

  private static final int MAX_BYTES = 32 << 10;
  private static final int EARLIER_EPOCH_TAG = 1;
  private static final int OMITTED_EPOCH_TAG = 11;
  private static final int FRAGMENT_TAG = 16;
  private static final int STATUS_TAG = 20;

  public static HeaderExtension ofEarlierEpochs(List<Predecessors> earlierEpochs) {
    return NONE.addEpochs(EARLIER_EPOCH_TAG, earlierEpochs);
  }

  /** Adds, for each incarnation, the last epoch that the note does not wait for, oldest first. */
  public HeaderExtension addOmittedEpochs(List<Predecessors> omittedEpochs) {
    return addEpochs(OMITTED_EPOCH_TAG, omittedEpochs);
  }

  /** Returns the extension that marks a {@link Fragment}. */
  public static HeaderExtension ofFragment() {
    return new HeaderExtension(new FieldWriter().writeBoolean(FRAGMENT_TAG, true).toByteArray());
  }

  /** Marks a status, and marks it as a fragment too, which release 0.5.0 carries in no stream. */
  public static HeaderExtension ofStatus() {
    return new HeaderExtension(
        new FieldWriter()
            .writeBoolean(FRAGMENT_TAG, true)
            .writeBoolean(STATUS_TAG, true)
            .toByteArray());
  }

  public static HeaderExtension read(ByteReader reader) {
    int length = reader.readBounded(MAX_BYTES);
    return length == 0 ? NONE : new HeaderExtension(reader.readRaw(length));
  }

  boolean marksFragment() {
    return !isEmpty() && new FieldReader(fields).hasField(FRAGMENT_TAG);
  }

  boolean marksStatus() {
    return marksFragment() && new FieldReader(fields).hasField(STATUS_TAG);
  }

  public boolean isEmpty() {
    return fields.length == 0;
  }

  /**
   * Returns a new list of the earlier epochs that a note of {@code stream} waits for, oldest first.
   */
  List<Predecessors> listEarlierEpochs(StreamId stream) {
    return listEpochs(EARLIER_EPOCH_TAG, stream);
  }

  List<Predecessors> listOmittedEpochs(StreamId stream) {
    return listEpochs(OMITTED_EPOCH_TAG, stream);
  }

  private HeaderExtension addEpochs(int tag, List<Predecessors> epochs) {
    FieldWriter writer = new FieldWriter(new ByteWriter().writeRaw(fields));
    epochs.forEach(epoch -> writer.writeBytes(tag, epoch.write(new ByteWriter()).toByteArray()));
    return new HeaderExtension(writer.toByteArray());
  }

  private List<Predecessors> listEpochs(int tag, StreamId stream) {
    List<Predecessors> epochs = new ArrayList<>();
    for (byte[] encoded : new FieldReader(fields).listBytes(tag)) {
      epochs.add(Predecessors.read(new ByteReader(encoded), stream));
    }
    return epochs;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeaderExtension extension && Arrays.equals(fields, extension.fields);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(fields);
  }
}
