/** Replays notes over recorded meetings to find the splits that decide their outcome. */
@NullMarked
package org.vikela.training.rollout;

import org.jspecify.annotations.NullMarked;
