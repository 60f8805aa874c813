/** The binary encoding shared by frames and stored rows. */
@NullMarked
package org.vikela.core.wire;

import org.jspecify.annotations.NullMarked;
