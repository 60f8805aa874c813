/** What follows from a scenario before it runs: its encounters and each device's workload. */
@NullMarked
package org.vikela.replay.plan;

import org.jspecify.annotations.NullMarked;
