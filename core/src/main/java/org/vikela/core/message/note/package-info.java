/** The immutable form of a note: its header, its encryption and its receipt. */
@NullMarked
package org.vikela.core.message.note;

import org.jspecify.annotations.NullMarked;
