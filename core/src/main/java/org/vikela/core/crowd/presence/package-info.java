/** Who is in a crowd, its shared rounds, and the election of its coordinator. */
@NullMarked
package org.vikela.core.crowd.presence;

import org.jspecify.annotations.NullMarked;
