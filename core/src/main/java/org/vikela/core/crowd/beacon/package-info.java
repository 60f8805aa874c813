/** The crowd section of a beacon, which carries all of a crowd's coordination. */
@NullMarked
package org.vikela.core.crowd.beacon;

import org.jspecify.annotations.NullMarked;
