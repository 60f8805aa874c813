/** Shows each sender's notes once and in order, with a gap for those that expired. */
@NullMarked
package org.vikela.core.message.inbox;

import org.jspecify.annotations.NullMarked;
