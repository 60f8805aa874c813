package org.vikela.analysis.finding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Counts all findings, and keeps the earliest violations of each rule. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_RULE = 20;
  private static final Comparator<Violation> BY_TIME =
      Comparator.comparingLong(Violation::timeMicros)
          .thenComparingInt(Violation::device)
          .thenComparing(Violation::message);

  private final Map<Rule, Long> violationCounts = new EnumMap<>(Rule.class);
  private final Map<Rule, TreeSet<Violation>> examples = new EnumMap<>(Rule.class);
  private final Map<String, Long> uncheckedCounts = new TreeMap<>();

  /** The violations of one rule. */
  public record RuleResult(Rule rule, long violationCount, List<Violation> examples) {}

  /** A kind of item that could not be checked because history is missing. */
  public record Unchecked(String subject, long count) {}

  /** An immutable copy, with one result for every rule. */
  public record Snapshot(List<RuleResult> rules, List<Unchecked> unchecked) {
    public long countViolations() {
      return rules.stream().mapToLong(RuleResult::violationCount).sum();
    }
  }

  public synchronized void addViolation(Violation violation) {
    violationCounts.merge(violation.rule(), 1L, Long::sum);
    addExample(violation);
  }

  /** Adds a violation that is inferred from an absent record, which needs a complete history. */
  public void addInferredViolation(boolean historyComplete, Violation violation) {
    if (historyComplete) {
      addViolation(violation);
    } else {
      addUnchecked(
          "events that depend on missing history (" + violation.rule().getDescription() + ")", 1);
    }
  }

  public synchronized void addUnchecked(String subject, long count) {
    if (count > 0) {
      uncheckedCounts.merge(subject, count, Long::sum);
    }
  }

  public synchronized void addAll(Snapshot snapshot) {
    for (RuleResult result : snapshot.rules()) {
      violationCounts.merge(result.rule(), result.violationCount(), Long::sum);
      result.examples().forEach(this::addExample);
    }
    snapshot.unchecked().forEach(item -> addUnchecked(item.subject(), item.count()));
  }

  public synchronized Snapshot toSnapshot() {
    return new Snapshot(
        Arrays.stream(Rule.values())
            .map(
                rule ->
                    new RuleResult(
                        rule,
                        violationCounts.getOrDefault(rule, 0L),
                        List.copyOf(examples.getOrDefault(rule, new TreeSet<>(BY_TIME)))))
            .toList(),
        uncheckedCounts.entrySet().stream()
            .map(entry -> new Unchecked(entry.getKey(), entry.getValue()))
            .toList());
  }

  private void addExample(Violation violation) {
    TreeSet<Violation> earliest =
        examples.computeIfAbsent(violation.rule(), rule -> new TreeSet<>(BY_TIME));
    earliest.add(violation);
    if (earliest.size() > MAX_EXAMPLES_PER_RULE) {
      earliest.pollLast();
    }
  }
}
