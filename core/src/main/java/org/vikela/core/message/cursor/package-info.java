/** Signed reports of a destination's cursors, which stop copies of notes that it has shown. */
@NullMarked
package org.vikela.core.message.cursor;

import org.jspecify.annotations.NullMarked;
