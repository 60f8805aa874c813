/** Earliest arrival by unlimited flooding, with radios always on and no transfer time. */
@NullMarked
package org.vikela.scenario.oracle;

import org.jspecify.annotations.NullMarked;
