package org.vikela.replay.cluster.transport;

import org.vikela.core.wire.MalformedDataException;
import org.vikela.history.codec.ByteInput;
import org.vikela.history.codec.ByteOutput;
import org.vikela.history.codec.ValueCodec;

/**
 * Encodes the messages of one connection, for a process of the same build. They must be decoded in
 * the order of encoding; see {@link EventListCodec}. One thread at a time may encode, and one
 * decode.
 */
public final class RecordCodec<T> {
  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final ThreadLocal<ByteOutput> OUTPUT = ThreadLocal.withInitial(ByteOutput::new);

  private final Class<T> type;
  private final ValueCodec codec;

  public RecordCodec(Class<T> type) {
    this.type = type;
    codec = ValueCodec.forType(type, EventListCodec.createOverrides());
  }

  public byte[] encode(T value) {
    ByteOutput output = OUTPUT.get();
    try {
      codec.encoder().accept(value, output);
      return output.toByteArray();
    } finally {
      if (output.getSize() > MAX_RETAINED_BYTES) {
        OUTPUT.remove();
      }
      output.clear();
    }
  }

  public T decode(byte[] bytes) {
    try {
      return type.cast(codec.decoder().apply(new ByteInput(bytes)));
    } catch (IndexOutOfBoundsException | ArithmeticException | IllegalStateException e) {
      throw new MalformedDataException("invalid " + type.getName() + ": " + e);
    }
  }
}
