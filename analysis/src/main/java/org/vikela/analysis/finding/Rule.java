package org.vikela.analysis.finding;

/** The five promises, and the radios' limits. */
public enum Rule {
  DURABILITY("1. Saved data survives crashes"),
  AT_MOST_ONCE("2. Notes arrive at most once and files whole"),
  ORDER("3. Notes arrive in send order"),
  COPIES("4. Copy limits hold and last copies stay"),
  REPORTING("5. Every outcome is reported correctly"),
  ENERGY("The radio stays within its duty cycle and energy budget");

  private final String description;

  Rule(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
