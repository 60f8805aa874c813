package org.vikela.benchmarks.page;

import java.util.List;

/** A handset's radio profile, and the prefix of its variants in the plan. */
record Profile(String name, String variantPrefix) {
  static final Profile ANDROID = new Profile("android", "");
  static final Profile SLOW = new Profile("android-slow", "slow+");
  static final List<Profile> ALL = List.of(ANDROID, SLOW);

  Results selectRuns(Results results, String scenario, String variant) {
    return results.selectRuns(scenario, variantPrefix + "(" + variant + ")");
  }
}
