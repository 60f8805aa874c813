package org.vikela.replay.cluster.transport;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The encoder and decoder of one type. */
record ValueCodec(BiConsumer<Output, Object> encoder, Function<Input, Object> decoder) {
  private static final ValueCodec BOOLEAN =
      createScalar(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean);
  private static final ValueCodec INT =
      createScalar(Integer.class, ByteWriter::writeInt, ByteReader::readInt);
  private static final ValueCodec LONG =
      createScalar(Long.class, ByteWriter::writeLong, ByteReader::readLong);
  private static final ValueCodec DOUBLE =
      createScalar(
          Double.class,
          (writer, value) -> writer.writeLong(Double.doubleToRawLongBits(value)),
          reader -> Double.longBitsToDouble(reader.readLong()));
  private static final ValueCodec OPTIONAL_LONG =
      createScalar(
          OptionalLong.class,
          (writer, value) -> value.ifPresent(writer.writeBoolean(value.isPresent())::writeLong),
          reader ->
              reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty());

  static final Map<Class<?>, ValueCodec> SCALARS =
      Map.of(
          boolean.class, BOOLEAN,
          int.class, INT,
          Integer.class, INT,
          long.class, LONG,
          Long.class, LONG,
          double.class, DOUBLE,
          Double.class, DOUBLE,
          OptionalLong.class, OPTIONAL_LONG,
          String.class, createScalar(String.class, ByteWriter::writeString, ByteReader::readString),
          byte[].class, new ValueCodec(Output::writeArray, Input::readArray));

  /**
   * One message being encoded. A byte array that occurs again is written as a reference, so a
   * broadcast to many devices of one process crosses the network once.
   */
  record Output(ByteWriter writer, IdentityHashMap<Object, Integer> arrayNumbers) {
    void writeArray(Object array) {
      Integer number = arrayNumbers.putIfAbsent(array, arrayNumbers.size() + 1);
      if (number == null) {
        writer.writeVarint(0).writeBytes((byte[]) array);
      } else {
        writer.writeVarint(number);
      }
    }
  }

  /** One message being decoded. */
  record Input(ByteReader reader, List<byte[]> arrays) {
    byte[] readArray() {
      int number = reader.readBounded(arrays.size());
      if (number == 0) {
        arrays.add(reader.readBytes());
        number = arrays.size();
      }
      return arrays.get(number - 1);
    }
  }

  void write(Output output, Object value) {
    encoder.accept(output, value);
  }

  Object read(Input input) {
    return decoder.apply(input);
  }

  private static <T> ValueCodec createScalar(
      Class<T> type, BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
    return new ValueCodec(
        (output, value) -> encoder.accept(output.writer(), type.cast(value)),
        input -> decoder.apply(input.reader()));
  }
}
