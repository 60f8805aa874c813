package org.vikela.node.program;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;

/**
 * Describes where a register ends one id, village or facility and starts another. That may be one
 * thing under two spellings, so only a person can decide it.
 */
record RegisterAmbiguities(Roster before, ProgramAuthority after) {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /** Describes devices that the register lacks and no option names; {@code newIds} may be empty. */
  static String describeMissingIds(Collection<String> missingIds, List<String> newIds) {
    String cause =
        newIds.isEmpty()
            ? "."
            : ", and has new ids such as %s. If a spreadsheet has changed an id, write the former one as text."
                .formatted(
                    newIds.stream().limit(MAX_EXAMPLE_COUNT).collect(Collectors.joining(", ")));
    return ("the register lacks %s%s Name each device that has no row in --revoke-missing=ID,ID (lost),"
            + " --retire-missing=ID,ID (returned) or --keep-missing=ID,ID")
        .formatted(String.join(",", missingIds), cause);
  }

  Stream<String> describeVillages() {
    Set<Integer> occupiedIndexes =
        after.listMembers().stream()
            .filter(Member::isActiveDevice)
            .map(Member::villageIndex)
            .collect(Collectors.toSet());
    Set<Integer> formerIndexes =
        IntStream.range(0, before.getLog().getEntryCount())
            .mapToObj(position -> before.getLog().readMember(position).villageIndex())
            .collect(Collectors.toSet());
    return before.getMembers().stream()
        .filter(
            device -> device.isActiveDevice() && !occupiedIndexes.contains(device.villageIndex()))
        .filter(device -> !formerIndexes.contains(getLatestEntry(device).villageIndex()))
        .map(
            device ->
                ("every device leaves village '%s', and village '%s' is new. If that is a new name, run"
                        + " 'vikela program rename-village' first; if they move, move one with 'vikela program edit'")
                    .formatted(
                        device.enrolment().village(), getLatestEntry(device).enrolment().village()))
        .distinct();
  }

  Stream<String> describeFacilities() {
    List<Member> entries = after.listMembers();
    List<Member> created =
        entries.stream().skip(before.getMembers().size()).filter(Member::isFacility).toList();
    return before.getMembers().stream()
        .filter(Member::isFacility)
        .filter(facility -> Facilities.listAssignedIndexes(getLatestEntry(facility)).isEmpty())
        .flatMap(
            emptied ->
                created.stream()
                    .filter(facility -> hasCommonMember(facility, emptied))
                    .map(
                        facility ->
                            ("every member leaves facility '%s', and facility '%s' is new. If they are one, write"
                                    + " the former id as text; if not, run 'vikela program facility create' first")
                                .formatted(
                                    emptied.enrolment().deviceId(),
                                    facility.enrolment().deviceId())));
  }

  private Member getLatestEntry(Member entry) {
    return Objects.requireNonNull(after.findMember(entry.index()));
  }

  private static boolean hasCommonMember(Member first, Member second) {
    return !Collections.disjoint(
        Facilities.listAssignedIndexes(first), Facilities.listAssignedIndexes(second));
  }
}
