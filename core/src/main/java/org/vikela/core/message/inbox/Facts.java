package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What the members of a facility know about one note: a version, and perhaps a detail, for each
 * {@link Fact} and subject. Immutable. A merge keeps the highest version of each, so it is
 * commutative, associative and idempotent, and it keeps the kinds that only a later release knows.
 */
public final class Facts {
  public static final Facts NONE = new Facts(new TreeMap<>());

  /** The subject of a fact about the note itself. */
  static final long NO_SUBJECT = 0;

  private static final int HAS_SUBJECT = 2;
  private static final int HAS_DETAIL = 1;
  private static final int FLAG_BITS = 2;

  private record Key(long code, long subject) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return code != other.code
          ? Long.compare(code, other.code)
          : Long.compare(subject, other.subject);
    }
  }

  private record Value(long version, String detail) {
    static final Value ABSENT = new Value(0, "");

    Value selectMaximum(Value other) {
      int order = Long.compare(version, other.version);
      return (order != 0 ? order : detail.compareTo(other.detail)) >= 0 ? this : other;
    }
  }

  private final NavigableMap<Key, Value> values;

  private Facts(NavigableMap<Key, Value> values) {
    this.values = values;
  }

  public static Facts read(ByteReader reader) {
    NavigableMap<Key, Value> values = new TreeMap<>();
    while (reader.hasRemaining()) {
      long header = reader.readVarint();
      values.put(
          new Key(
              header >>> FLAG_BITS, (header & HAS_SUBJECT) == 0 ? NO_SUBJECT : reader.readLong()),
          new Value(reader.readVarint(), (header & HAS_DETAIL) == 0 ? "" : reader.readString()));
    }
    return new Facts(values);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    values.forEach(
        (key, value) -> {
          boolean hasSubject = key.subject != NO_SUBJECT;
          boolean hasDetail = !value.detail.isEmpty();
          writer.writeVarint(
              key.code << FLAG_BITS
                  | (hasSubject ? HAS_SUBJECT : 0)
                  | (hasDetail ? HAS_DETAIL : 0));
          if (hasSubject) {
            writer.writeLong(key.subject);
          }
          writer.writeVarint(value.version);
          if (hasDetail) {
            writer.writeString(value.detail);
          }
        });
    return writer.toByteArray();
  }

  /** Returns 0 if the fact is absent. */
  public long getVersion(Fact fact, long subject) {
    return getValue(fact, subject).version;
  }

  public long getVersion(Fact fact) {
    return getVersion(fact, NO_SUBJECT);
  }

  /** Returns whether the version of {@code fact} is odd. */
  public boolean isSet(Fact fact) {
    return getVersion(fact) % 2 == 1;
  }

  String getDetail(Fact fact) {
    return getDetail(fact, NO_SUBJECT);
  }

  String getDetail(Fact fact, long subject) {
    return getValue(fact, subject).detail;
  }

  /** Returns the facts whose codes are from {@code firstCode} to {@code lastCode}. */
  Facts selectCodes(int firstCode, int lastCode) {
    return new Facts(
        new TreeMap<>(
            values.subMap(
                new Key(firstCode, Long.MIN_VALUE), new Key(lastCode + 1L, Long.MIN_VALUE))));
  }

  /** Returns the facts about {@code subject}. */
  Facts selectSubject(long subject) {
    NavigableMap<Key, Value> selected = new TreeMap<>(values);
    selected.keySet().removeIf(key -> key.subject != subject);
    return new Facts(selected);
  }

  /** Returns these facts without {@code fact}, whatever its subject. */
  Facts omitSubjects(Fact fact) {
    NavigableMap<Key, Value> remaining = new TreeMap<>(values);
    remaining.keySet().removeIf(key -> key.code == fact.getCode());
    return new Facts(remaining);
  }

  /** Returns the subjects of {@code fact}, in ascending order. */
  public List<Long> listSubjects(Fact fact) {
    List<Long> subjects = new ArrayList<>();
    values
        .subMap(
            new Key(fact.getCode(), Long.MIN_VALUE), new Key(fact.getCode() + 1L, Long.MIN_VALUE))
        .keySet()
        .forEach(key -> subjects.add(key.subject));
    return subjects;
  }

  public Facts with(Fact fact) {
    return withMark(fact, true);
  }

  /** Raises the version of {@code fact} about {@code subject} to at least {@code version}. */
  public Facts withVersion(Fact fact, long subject, long version) {
    return withValue(fact, subject, version, "");
  }

  /** Sets or clears a mark, unless {@code value} is null. */
  public Facts withMark(Fact mark, @Nullable Boolean value) {
    return value == null || value == isSet(mark)
        ? this
        : withVersion(mark, NO_SUBJECT, getVersion(mark) + 1);
  }

  /** Sets a mark with {@code detail}, or clears it if that is empty. */
  Facts withDetail(Fact mark, String detail) {
    if (detail.isEmpty() || (isSet(mark) && detail.equals(getDetail(mark)))) {
      return withMark(mark, !detail.isEmpty());
    }
    return withValue(mark, NO_SUBJECT, withMark(mark, false).getVersion(mark) + 1, detail);
  }

  Facts withValue(Fact fact, long subject, long version, String detail) {
    NavigableMap<Key, Value> added = new TreeMap<>();
    added.put(new Key(fact.getCode(), subject), new Value(version, detail));
    return version == 0 ? this : mergeWith(new Facts(added));
  }

  /** Only a migration may drop a fact; a merge with another member restores it. */
  public Facts without(Fact fact) {
    NavigableMap<Key, Value> remaining = new TreeMap<>(values);
    remaining.remove(new Key(fact.getCode(), NO_SUBJECT));
    return new Facts(remaining);
  }

  /** Returns these facts without their details, which may quote the note. */
  public Facts withoutDetails() {
    NavigableMap<Key, Value> stripped = new TreeMap<>(values);
    stripped.replaceAll((key, value) -> new Value(value.version, ""));
    return new Facts(stripped);
  }

  public Facts mergeWith(Facts other) {
    NavigableMap<Key, Value> merged = new TreeMap<>(values);
    other.values.forEach((key, value) -> merged.merge(key, value, Value::selectMaximum));
    return new Facts(merged);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Facts facts && values.equals(facts.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  private Value getValue(Fact fact, long subject) {
    return values.getOrDefault(new Key(fact.getCode(), subject), Value.ABSENT);
  }
}
