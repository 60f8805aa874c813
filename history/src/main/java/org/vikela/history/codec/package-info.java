/** A compact binary encoding of Java records, derived from their components. */
@NullMarked
package org.vikela.history.codec;

import org.jspecify.annotations.NullMarked;
