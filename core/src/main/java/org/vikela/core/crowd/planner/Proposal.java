package org.vikela.core.crowd.planner;

import org.vikela.core.crowd.beacon.Assignment;

/** A possible assignment, its airtime, and its value for each second of that airtime. */
record Proposal(Assignment assignment, double seconds, double valuePerSecond) {}
