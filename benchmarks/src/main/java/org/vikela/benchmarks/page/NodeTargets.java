package org.vikela.benchmarks.page;

import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_LEAST;
import static org.vikela.benchmarks.page.Target.Rule.EACH_AT_MOST;
import static org.vikela.benchmarks.page.Target.Rule.MEAN_AT_MOST;

/** The targets of real node processes. */
final class NodeTargets extends TargetSection {
  private static final String URGENT_WAIT = "urgent_wait_s_p99";

  NodeTargets(Results results) {
    super(results);
  }

  @Override
  void addTargets() {
    Results backlog = results.selectRuns("link-.*", "backlog .*");
    add(
        "Notes in a 20 s contact / link capacity",
        backlog.getSample("real_over_capacity"),
        EACH_AT_LEAST,
        0.8,
        0.95);
    add(
        "Difference from `simulate`, %",
        backlog
            .getSample("real_over_simulated")
            .mapValues(ratio -> Math.abs(ratio - 1))
            .toPercent(),
        EACH_AT_MOST,
        15,
        5);
    add(
        "Urgent note behind a file, p99, s",
        results.selectRuns("link-.*", "behind .*").getSample("real_wait_s_p99"),
        EACH_AT_MOST,
        3,
        1);
    add(
        "17 nodes: last fault to last receipt, s",
        selectPrograms("recovery-.*").getSample("all_confirmed_s"),
        EACH_AT_MOST,
        120,
        20);
    add(
        "30 nodes, star or mesh: 20 MB to all, s",
        selectPrograms("lan.*").getSample("file_to_all_s"),
        EACH_AT_MOST,
        60,
        15);
    add(
        "Urgent note there, mains or battery, p99, s",
        selectPrograms("lan|lan-battery").getSample(URGENT_WAIT),
        EACH_AT_MOST,
        45,
        20);
    add(
        "The same, `always-on`",
        selectPrograms("lan-always-on").getSample(URGENT_WAIT),
        EACH_AT_MOST,
        5,
        1);
    Results transfers = selectPrograms("transfer");
    double bareSeconds = transfers.getSample("bare_cpu_s").getMin();
    add(
        "CPU for 200 MB / best TCP copy with SHA-256 and fsync",
        transfers.getSample("cpu_s").mapValues(seconds -> seconds / bareSeconds),
        MEAN_AT_MOST,
        4,
        2);
  }

  private Results selectPrograms(String names) {
    return results.selectRuns(names, ".*");
  }
}
