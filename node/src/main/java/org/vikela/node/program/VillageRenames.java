package org.vikela.node.program;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.ProgramAuthority;

/**
 * The villages that a register renames: all their working devices get one name that the roster
 * lacks, and no row or open invitation keeps the former name.
 */
final class VillageRenames {
  private final Map<Integer, String> namesByIndex = new TreeMap<>();
  private final Map<String, String> namesByFormerKey = new HashMap<>();

  /**
   * Returns the new names by village index. Of two villages with one new name, the first has it.
   */
  Map<Integer, String> detectRenames(
      ProgramAuthority authority, Register register, List<Invitation> openInvitations) {
    Map<String, String> statedById = new HashMap<>();
    Set<String> statedKeys = new HashSet<>();
    for (Enrolment row : register.enrolments()) {
      if (register
          .statedColumnsById()
          .getOrDefault(row.deviceId(), List.of())
          .contains("village")) {
        statedById.put(row.deviceId(), row.village());
        statedKeys.add(Names.getComparisonKey(row.village()));
      }
    }
    for (Invitation invitation : openInvitations) {
      if (!statedById.containsKey(invitation.enrolment().deviceId())) {
        statedKeys.add(Names.getComparisonKey(invitation.enrolment().village()));
      }
    }
    Map<Integer, List<String>> targetsByIndex =
        authority.listMembers().stream()
            .filter(Member::isActiveDevice)
            .collect(
                Collectors.groupingBy(
                    Member::villageIndex,
                    TreeMap::new,
                    Collectors.mapping(
                        member ->
                            statedById.getOrDefault(
                                member.enrolment().deviceId(), member.enrolment().village()),
                        Collectors.toList())));
    Set<String> usedKeys = new HashSet<>();
    targetsByIndex.forEach(
        (index, targets) -> {
          String name = targets.get(0);
          String formerKey = Names.getComparisonKey(authority.getVillageName(index));
          if (!authority.hasVillage(name)
              && !statedKeys.contains(formerKey)
              && targets.stream().map(Names::getComparisonKey).distinct().count() == 1
              && usedKeys.add(Names.getComparisonKey(name))) {
            namesByIndex.put(index, name);
            namesByFormerKey.put(formerKey, name);
          }
        });
    return namesByIndex;
  }

  Enrolment renameVillage(Enrolment enrolment) {
    String name = namesByFormerKey.get(Names.getComparisonKey(enrolment.village()));
    return name == null
        ? enrolment
        : new Enrolment(enrolment.deviceId(), enrolment.name(), name, enrolment.publisher());
  }

  Invitation renameVillages(Invitation invitation) {
    return invitation.withDetails(
        renameVillage(invitation.enrolment()),
        invitation.facilities().stream().map(this::renameVillage).toList());
  }
}
