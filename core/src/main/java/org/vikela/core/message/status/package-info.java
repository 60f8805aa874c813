/** Takes a note's status from its destination back to its sender, outside the ordered streams. */
@NullMarked
package org.vikela.core.message.status;

import org.jspecify.annotations.NullMarked;
