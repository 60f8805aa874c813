/**
 * Replays each device's commits in order, checks the rules that one device can break alone, and
 * collects what the checks across devices need.
 */
@NullMarked
package org.vikela.analysis.scan;

import org.jspecify.annotations.NullMarked;
