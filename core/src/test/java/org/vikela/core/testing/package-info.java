/** Real devices on a small deterministic in-memory network with injectable faults. */
@NullMarked
package org.vikela.core.testing;

import org.jspecify.annotations.NullMarked;
