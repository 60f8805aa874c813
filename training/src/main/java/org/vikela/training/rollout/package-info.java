/** Routes notes over a scenario's meetings, with the devices' own estimator and split. */
@NullMarked
package org.vikela.training.rollout;

import org.jspecify.annotations.NullMarked;
