/** Keys, the signed roster, and each device's view of who is enrolled. */
@NullMarked
package org.vikela.core.identity;

import org.jspecify.annotations.NullMarked;
