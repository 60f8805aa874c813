/** What a device does with the notes, receipts and announcements that reach it. */
@NullMarked
package org.vikela.core.message.relay;

import org.jspecify.annotations.NullMarked;
