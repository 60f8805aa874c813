package org.vikela.benchmarks.page;

import java.util.ArrayList;
import java.util.List;

/** A table of targets on the page. */
abstract class TargetSection {
  final Results results;
  private final List<Target> targets = new ArrayList<>();

  TargetSection(Results results) {
    this.results = results;
  }

  final List<Target> listTargets() {
    if (targets.isEmpty()) {
      addTargets();
    }
    return targets;
  }

  abstract void addTargets();

  final void add(String label, Sample sample, Target.Rule rule, double required, double goal) {
    targets.add(new Target(label, sample, rule, required, goal));
  }
}
