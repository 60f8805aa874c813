package org.vikela.history.codec;

import java.util.ArrayList;
import java.util.List;

/** Encodes a record as its type's list index, then its components in order. Thread-safe. */
public final class RecordCodec<T> {
  private final List<Class<? extends T>> types;
  private final List<ValueCodec> codecs;

  public RecordCodec(List<Class<? extends T>> types) {
    this.types = List.copyOf(types);
    codecs = types.stream().map(ValueCodec::forType).toList();
  }

  public void encode(T record, ByteOutput output) {
    int typeIndex = types.indexOf(record.getClass());
    output.writeLong(typeIndex);
    codecs.get(typeIndex).encoder().accept(record, output);
  }

  public byte[] encodeAll(List<? extends T> records) {
    ByteOutput output = new ByteOutput();
    records.forEach(record -> encode(record, output));
    return output.toByteArray();
  }

  public List<T> decodeAll(byte[] bytes) {
    ByteInput input = new ByteInput(bytes);
    List<T> records = new ArrayList<>();
    while (input.hasRemaining()) {
      int typeIndex = input.readInt();
      records.add(types.get(typeIndex).cast(codecs.get(typeIndex).decoder().apply(input)));
    }
    return records;
  }
}
