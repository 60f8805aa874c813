/** A radio's charge periods and energy ledger. */
@NullMarked
package org.vikela.replay.energy;

import org.jspecify.annotations.NullMarked;
