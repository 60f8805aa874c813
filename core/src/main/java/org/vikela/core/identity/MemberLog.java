package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.wire.MalformedDataException;

/** Assigns versions, device indexes, village indexes and generations to roster changes. */
final class MemberLog {
  private final List<Member> entries = new ArrayList<>();
  private final Map<String, Member> membersByDeviceId = new HashMap<>();
  private final Map<String, Integer> villageIndexes = new HashMap<>();

  List<Member> getEntries() {
    return entries;
  }

  Member enroll(Enrolment enrolment) {
    if (membersByDeviceId.containsKey(enrolment.deviceId())) {
      throw new IllegalArgumentException(
          "device_id '" + enrolment.deviceId() + "' is already enrolled");
    }
    return appendChange(membersByDeviceId.size(), 0, false, enrolment);
  }

  Member replace(Enrolment enrolment) {
    Member previous = getMember(enrolment.deviceId());
    if (previous.generation() == Member.MAX_GENERATION) {
      throw new IllegalArgumentException(
          "device_id '"
              + enrolment.deviceId()
              + "' has reached the limit of "
              + Member.MAX_GENERATION
              + " replacements");
    }
    return appendChange(previous.index(), previous.generation() + 1, false, enrolment);
  }

  Member revoke(Member member) {
    return appendChange(member.index(), member.generation(), true, member.enrolment());
  }

  Member getMember(String deviceId) {
    Member member = membersByDeviceId.get(deviceId);
    if (member == null) {
      throw new IllegalArgumentException("device_id '" + deviceId + "' is not enrolled");
    }
    return member;
  }

  /** Appends {@code member}, whose numbers must be the ones that this log would assign. */
  void append(Member member) {
    Enrolment enrolment = member.enrolment();
    Member previous = membersByDeviceId.get(enrolment.deviceId());
    int expectedIndex = previous == null ? membersByDeviceId.size() : previous.index();
    if (member.version() != entries.size() + 1
        || member.index() != expectedIndex
        || member.villageIndex() != getVillageIndex(enrolment)) {
      throw new MalformedDataException("roster entry " + member.version() + " is out of sequence");
    }
    entries.add(member);
    membersByDeviceId.put(enrolment.deviceId(), member);
    villageIndexes.put(enrolment.village(), member.villageIndex());
  }

  private Member appendChange(int index, int generation, boolean revoked, Enrolment enrolment) {
    Member member =
        new Member(
            entries.size() + 1, index, getVillageIndex(enrolment), generation, revoked, enrolment);
    append(member);
    return member;
  }

  private int getVillageIndex(Enrolment enrolment) {
    return villageIndexes.getOrDefault(enrolment.village(), villageIndexes.size());
  }
}
