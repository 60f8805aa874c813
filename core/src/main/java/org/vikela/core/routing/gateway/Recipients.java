package org.vikela.core.routing.gateway;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;

/** The devices that receive a destination's notes, and their villages. */
record Recipients(List<Integer> deviceIndexes, List<Integer> villageIndexes) {
  static Recipients of(Membership membership, int destination) {
    List<Integer> devices = membership.listRecipients(destination);
    List<Integer> villages = new ArrayList<>();
    for (int deviceIndex : devices) {
      Member member = membership.findMember(deviceIndex);
      if (member != null) {
        villages.add(member.villageIndex());
      }
    }
    return new Recipients(devices, villages);
  }
}
