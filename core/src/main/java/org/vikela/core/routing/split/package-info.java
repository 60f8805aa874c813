/** Divides a note's tokens between two carriers, by scores that a small network has learned. */
@NullMarked
package org.vikela.core.routing.split;

import org.jspecify.annotations.NullMarked;
