/** Chooses the few sessions that take notes to their destinations and best carriers in a crowd. */
@NullMarked
package org.vikela.core.crowd.notes;

import org.jspecify.annotations.NullMarked;
