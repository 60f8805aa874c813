package org.vikela.history.codec;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Encodes a record as its type's list index, then its components in order. Thread-safe. */
public final class RecordCodec<T> {
  private final ValueCodec codec;

  public RecordCodec(List<Class<? extends T>> types) {
    this(types, Map.of());
  }

  /** Creates a codec in which the keys of {@code overrides} use their values. */
  public RecordCodec(List<Class<? extends T>> types, Map<Type, ValueCodec> overrides) {
    codec = ValueCodec.forUnion(List.copyOf(types), overrides);
  }

  public void encode(T record, ByteOutput output) {
    codec.encoder().accept(record, output);
  }

  public byte[] encodeAll(List<? extends T> records) {
    ByteOutput output = new ByteOutput();
    records.forEach(record -> encode(record, output));
    return output.toByteArray();
  }

  @SuppressWarnings("unchecked") // The codec creates only subtypes of T.
  public List<T> decodeAll(byte[] bytes) {
    ByteInput input = new ByteInput(bytes);
    List<T> records = new ArrayList<>();
    while (input.hasRemaining()) {
      records.add((T) codec.decoder().apply(input));
    }
    return records;
  }
}
