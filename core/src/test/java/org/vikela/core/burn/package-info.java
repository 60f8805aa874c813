/** Seeded runs of real devices under faults, judged by what apps see and what the flash holds. */
@NullMarked
package org.vikela.core.burn;

import org.jspecify.annotations.NullMarked;
