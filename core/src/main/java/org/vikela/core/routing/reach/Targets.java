package org.vikela.core.routing.reach;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;

/**
 * The keys that reach is kept for. A local key is a position in a village's roster and means
 * something in that village only; the others mean the same everywhere.
 */
final class Targets {
  /** Keys below this are local. Members at later positions use their device key. */
  static final int LOCAL_KEY_COUNT = 512;

  /** The default route: any device that knows routes to most villages. */
  static final int BACKBONE_KEY = LOCAL_KEY_COUNT;

  private static final int FIRST_VILLAGE_KEY = BACKBONE_KEY + 1;
  private static final int FIRST_DEVICE_KEY = FIRST_VILLAGE_KEY + Member.MAX_VERSION + 1;
  static final int MAX_KEY = FIRST_DEVICE_KEY + Member.MAX_VERSION;

  private Targets() {}

  /** Returns the key of any member of a village. */
  static int getVillageKey(Member member) {
    return FIRST_VILLAGE_KEY + member.villageIndex();
  }

  /** Returns the key under which a busy destination is known outside its village. */
  static int getDeviceKey(Member member) {
    return FIRST_DEVICE_KEY + member.index();
  }

  /** Returns the key under which {@code member} is known inside its village. */
  static int getLocalKey(Member member, Roster roster) {
    int position = roster.getVillagePosition(member);
    return position >= 0 && position < LOCAL_KEY_COUNT ? position : getDeviceKey(member);
  }

  static boolean isLocalKey(int key) {
    return key < LOCAL_KEY_COUNT;
  }

  static boolean isDeviceKey(int key) {
    return key >= FIRST_DEVICE_KEY;
  }

  static boolean isVillageKey(int key) {
    return key >= FIRST_VILLAGE_KEY && key < FIRST_DEVICE_KEY;
  }
}
