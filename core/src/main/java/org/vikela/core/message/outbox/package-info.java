/** Saves the notes that an app sends, and reports what became of them. */
@NullMarked
package org.vikela.core.message.outbox;

import org.jspecify.annotations.NullMarked;
