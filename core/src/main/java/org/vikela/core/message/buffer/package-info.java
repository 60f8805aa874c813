/** The copies of notes that a device holds, and their tokens. */
@NullMarked
package org.vikela.core.message.buffer;

import org.jspecify.annotations.NullMarked;
