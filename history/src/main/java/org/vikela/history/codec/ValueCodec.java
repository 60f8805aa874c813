package org.vikela.history.codec;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoding of one Java type: a scalar, an enum, a record, a list or a map. */
record ValueCodec(BiConsumer<Object, ByteOutput> encoder, Function<ByteInput, Object> decoder) {
  private static final Map<Type, ValueCodec> SCALARS =
      Map.of(
          long.class,
              new ValueCodec(
                  (value, output) -> output.writeLong((Long) value), ByteInput::readLong),
          int.class,
              new ValueCodec(
                  (value, output) -> output.writeLong((Integer) value), ByteInput::readInt),
          boolean.class,
              new ValueCodec(
                  (value, output) -> output.writeLong((Boolean) value ? 1 : 0),
                  input -> input.readLong() != 0),
          double.class,
              new ValueCodec(
                  (value, output) ->
                      output.writeLong(Long.reverse(Double.doubleToLongBits((Double) value))),
                  input -> Double.longBitsToDouble(Long.reverse(input.readLong()))),
          byte[].class,
              new ValueCodec(
                  (value, output) -> output.writeBytes((byte[]) value), ByteInput::readBytes),
          String.class,
              new ValueCodec(
                  (value, output) ->
                      output.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
                  input -> new String(input.readBytes(), StandardCharsets.UTF_8)));

  static ValueCodec forType(Type type) {
    if (type instanceof ParameterizedType generic) {
      List<ValueCodec> arguments =
          Arrays.stream(generic.getActualTypeArguments()).map(ValueCodec::forType).toList();
      return generic.getRawType().equals(Map.class)
          ? forMap(arguments.get(0), arguments.get(1))
          : forList(arguments.get(0));
    }
    if (type instanceof Class<?> recordType && recordType.isRecord()) {
      ComponentCodec components = new ComponentCodec(recordType);
      return new ValueCodec(components::encode, components::decode);
    }
    if (type instanceof Class<?> enumType && enumType.isEnum()) {
      Object[] constants = enumType.getEnumConstants();
      return new ValueCodec(
          (value, output) -> output.writeLong(((Enum<?>) value).ordinal()),
          input -> constants[input.readInt()]);
    }
    Class<?> unboxedType = MethodType.methodType((Class<?>) type).unwrap().returnType();
    return Objects.requireNonNull(
        SCALARS.get(unboxedType), () -> "unsupported component type " + type);
  }

  private static ValueCodec forList(ValueCodec elementCodec) {
    return new ValueCodec(
        (value, output) -> {
          List<?> elements = (List<?>) value;
          output.writeLong(elements.size());
          elements.forEach(element -> elementCodec.encoder.accept(element, output));
        },
        input -> {
          Object[] elements = new Object[input.readInt()];
          Arrays.setAll(elements, index -> elementCodec.decoder.apply(input));
          return Arrays.asList(elements);
        });
  }

  private static ValueCodec forMap(ValueCodec keyCodec, ValueCodec valueCodec) {
    return new ValueCodec(
        (value, output) -> {
          Map<?, ?> entries = (Map<?, ?>) value;
          output.writeLong(entries.size());
          for (Map.Entry<?, ?> entry : entries.entrySet()) {
            keyCodec.encoder.accept(entry.getKey(), output);
            valueCodec.encoder.accept(entry.getValue(), output);
          }
        },
        input -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int remaining = input.readInt(); remaining > 0; remaining--) {
            entries.put(keyCodec.decoder.apply(input), valueCodec.decoder.apply(input));
          }
          return entries;
        });
  }

  private static final class ComponentCodec {
    private final Constructor<?> constructor;
    private final Method[] accessors;
    private final ValueCodec[] codecs;

    ComponentCodec(Class<?> recordType) {
      List<RecordComponent> components = List.of(recordType.getRecordComponents());
      accessors = components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
      codecs =
          components.stream()
              .map(component -> forType(component.getGenericType()))
              .toArray(ValueCodec[]::new);
      try {
        constructor =
            recordType.getDeclaredConstructor(
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException(recordType + " has no canonical constructor", e);
      }
      constructor.setAccessible(true);
      Method.setAccessible(accessors, true);
    }

    void encode(Object record, ByteOutput output) {
      try {
        for (int index = 0; index < codecs.length; index++) {
          codecs[index].encoder.accept(accessors[index].invoke(record), output);
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot encode " + constructor.getName(), e);
      }
    }

    Object decode(ByteInput input) {
      Object[] arguments = new Object[codecs.length];
      for (int index = 0; index < codecs.length; index++) {
        arguments[index] = codecs[index].decoder.apply(input);
      }
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot decode " + constructor.getName(), e);
      }
    }
  }
}
