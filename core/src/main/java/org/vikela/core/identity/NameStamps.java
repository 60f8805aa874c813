package org.vikela.core.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * A stamp identifies the name and village that a device had when it wrote a note. It is the version
 * of its state, and after an edit also a hash of each, since concurrent edits share versions. A
 * stamp and the set of valid entries determine the result (journal/sender-name-stamps.md).
 */
public record NameStamps(Roster roster) {
  private static final int VERSION_BITS = 23;
  private static final int HASH_BITS = 16;

  public static final long MAX_STAMP = (1L << (VERSION_BITS + 2 * HASH_BITS)) - 1;

  /** Returns the stamp of {@code device}, which is its present state. */
  public long createStamp(Member device) {
    return roster.hasOneEntry(device)
        ? device.version()
        : device.version()
            | (hashText(device.enrolment().name()) << VERSION_BITS)
            | (hashText(device.enrolment().village()) << (VERSION_BITS + HASH_BITS));
  }

  /** Returns the state that {@code stamp} means, less any value that no valid entry states. */
  public @Nullable Member findMember(int index, long stamp) {
    int version = (int) (stamp & ((1L << VERSION_BITS) - 1));
    Member latest = roster.findMemberAt(index, version);
    if (latest == null || stamp == version) {
      return latest;
    }
    List<Member> entries = listEntries(index);
    entries.removeIf(entry -> entry.version() > version);
    long nameHash = (stamp >>> VERSION_BITS) & ((1L << HASH_BITS) - 1);
    long villageHash = stamp >>> (VERSION_BITS + HASH_BITS);
    return combineEntries(
        selectEntry(entries, Enrolment::name, nameHash, latest),
        selectEntry(entries, Enrolment::village, villageHash, latest));
  }

  /** Returns a superset of the results of {@link #findMember} for {@code index}. */
  public List<Member> listResults(int index) {
    List<Member> entries = listEntries(index);
    return entries.stream()
        .flatMap(named -> entries.stream().map(located -> combineEntries(named, located)))
        .collect(Collectors.toList());
  }

  /** Returns a value that changes with the results at {@code index}, or 0 if all are equal. */
  public long computeDigest(int index) {
    Member present = roster.findMember(index);
    List<Member> entries =
        present == null || roster.hasOneEntry(present) ? List.of() : listEntries(index);
    if (entries.stream().map(Member::enrolment).distinct().count() <= 1) {
      return 0;
    }
    ByteWriter names = new ByteWriter();
    for (Member entry : entries) {
      names.writeString(entry.enrolment().name()).writeString(entry.enrolment().village());
    }
    return Hashes.computeId(names.toByteArray());
  }

  private List<Member> listEntries(int index) {
    return roster.listEntries(index).stream()
        .map(RosterEntry::getMember)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Member selectEntry(
      List<Member> entries, Function<Enrolment, String> field, long hash, Member fallback) {
    return entries.stream()
        .filter(entry -> hashText(field.apply(entry.enrolment())) == hash)
        .findFirst()
        .orElse(fallback);
  }

  private static Member combineEntries(Member named, Member located) {
    return new Member(
        named.version(),
        named.index(),
        located.villageIndex(),
        named.generation(),
        named.revoked(),
        named.enrolment().withVillage(located.enrolment().village()));
  }

  private static long hashText(String text) {
    return Hashes.computeId(text.getBytes(UTF_8)) >>> (Long.SIZE - HASH_BITS);
  }
}
