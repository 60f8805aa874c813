package org.vikela.replay.cluster.transport;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A positional binary encoding that follows from a type's declaration: scalars, enums, arrays,
 * lists, maps, records and sealed interfaces, not recursive. It carries no names or versions, so
 * both ends must run the same build, and it creates only the declared types. Thread-safe.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final ValueCodec codec;

  /** Throws {@link IllegalStateException} if {@code type} contains an unsupported type. */
  public RecordCodec(Class<T> type) {
    this.type = type;
    codec = createCodec(type);
  }

  public byte[] encode(T value) {
    ValueCodec.Output output = new ValueCodec.Output(new ByteWriter(), new IdentityHashMap<>(1));
    codec.write(output, value);
    return output.writer().toByteArray();
  }

  public T decode(byte[] bytes) {
    return type.cast(codec.read(new ValueCodec.Input(new ByteReader(bytes), new ArrayList<>())));
  }

  private static ValueCodec createCodec(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return createListCodec(createCodec(arguments[0]));
      } else if (generic.getRawType() == Map.class) {
        return createMapCodec(createCodec(arguments[0]), createCodec(arguments[1]));
      }
    } else if (type instanceof Class<?> plain) {
      ValueCodec scalar = ValueCodec.SCALARS.get(plain);
      if (scalar != null) {
        return scalar;
      } else if (plain.isEnum()) {
        return createEnumCodec(List.of(plain.getEnumConstants()));
      } else if (plain.isArray()) {
        return createArrayCodec(plain.getComponentType());
      } else if (plain.isRecord()) {
        return new RecordAccessor(plain).toCodec();
      } else if (plain.isSealed()) {
        return createSealedCodec(List.of(plain.getPermittedSubclasses()));
      }
    }
    throw new IllegalStateException("no encoding for type " + type);
  }

  private static ValueCodec createEnumCodec(List<?> constants) {
    return new ValueCodec(
        (output, value) -> output.writer().writeVarint(constants.indexOf(value)),
        input -> constants.get(input.reader().readBounded(constants.size() - 1)));
  }

  private static ValueCodec createListCodec(ValueCodec element) {
    return new ValueCodec(
        (output, value) -> {
          Collection<?> elements = (Collection<?>) value;
          output.writer().writeVarint(elements.size());
          elements.forEach(item -> element.write(output, item));
        },
        input -> {
          int count = input.reader().readBounded(input.reader().getRemainingBytes());
          List<Object> elements = new ArrayList<>(count);
          for (int index = 0; index < count; index++) {
            elements.add(element.read(input));
          }
          return elements;
        });
  }

  private static ValueCodec createMapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
    ValueCodec keys = createListCodec(keyCodec);
    return new ValueCodec(
        (output, value) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          keys.write(output, map.keySet());
          map.values().forEach(item -> valueCodec.write(output, item));
        },
        input -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          ((List<?>) keys.read(input)).forEach(key -> map.put(key, valueCodec.read(input)));
          return map;
        });
  }

  private static ValueCodec createArrayCodec(Class<?> elementType) {
    ValueCodec element = createCodec(elementType);
    return new ValueCodec(
        (output, array) -> {
          output.writer().writeVarint(Array.getLength(array));
          for (int index = 0; index < Array.getLength(array); index++) {
            element.write(output, Array.get(array, index));
          }
        },
        input -> {
          Object array =
              Array.newInstance(
                  elementType, input.reader().readBounded(input.reader().getRemainingBytes()));
          for (int index = 0; index < Array.getLength(array); index++) {
            Array.set(array, index, element.read(input));
          }
          return array;
        });
  }

  private static ValueCodec createSealedCodec(List<Class<?>> permitted) {
    List<Class<?>> subtypes = new ArrayList<>(permitted);
    subtypes.sort(Comparator.comparing(Class::getName));
    List<ValueCodec> codecs = subtypes.stream().map(RecordCodec::createCodec).toList();
    return new ValueCodec(
        (output, value) -> {
          int tag = 0;
          while (!subtypes.get(tag).isInstance(value)) {
            tag++;
          }
          output.writer().writeVarint(tag);
          codecs.get(tag).write(output, value);
        },
        input -> codecs.get(input.reader().readBounded(codecs.size() - 1)).read(input));
  }

  /** Encodes a record's components in order; one marked {@link Nullable} has a presence byte. */
  private static final class RecordAccessor {
    private final Constructor<?> constructor;
    private final Field[] fields;
    private final ValueCodec[] codecs;
    private final boolean[] nullable;

    RecordAccessor(Class<?> type) {
      RecordComponent[] components = type.getRecordComponents();
      fields = new Field[components.length];
      codecs = new ValueCodec[components.length];
      nullable = new boolean[components.length];
      Class<?>[] types = new Class<?>[components.length];
      try {
        for (int index = 0; index < components.length; index++) {
          RecordComponent component = components[index];
          types[index] = component.getType();
          codecs[index] = createCodec(component.getGenericType());
          nullable[index] = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
          fields[index] = type.getDeclaredField(component.getName());
          fields[index].setAccessible(true);
        }
        constructor = type.getDeclaredConstructor(types);
        constructor.setAccessible(true);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot access record " + type, e);
      }
    }

    ValueCodec toCodec() {
      return new ValueCodec(this::writeRecord, this::readRecord);
    }

    private void writeRecord(ValueCodec.Output output, Object value) {
      try {
        for (int index = 0; index < fields.length; index++) {
          Object component = fields[index].get(value);
          if (nullable[index]) {
            output.writer().writeBoolean(component != null);
          }
          if (!nullable[index] || component != null) {
            codecs[index].write(output, Objects.requireNonNull(component));
          }
        }
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot read " + constructor.getName(), e);
      }
    }

    private Object readRecord(ValueCodec.Input input) {
      Object[] arguments = new Object[fields.length];
      for (int index = 0; index < fields.length; index++) {
        if (!nullable[index] || input.reader().readBoolean()) {
          arguments[index] = codecs[index].read(input);
        }
      }
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause());
      }
    }
  }
}
