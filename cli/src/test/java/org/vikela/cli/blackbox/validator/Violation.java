package org.vikela.cli.blackbox.validator;

/** A broken rule, with the items and values that show it. */
public record Violation(Rule rule, String detail) {}
