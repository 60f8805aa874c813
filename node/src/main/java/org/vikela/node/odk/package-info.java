/** The XForm engine of a node that runs on a computer. */
@NullMarked
package org.vikela.node.odk;

import org.jspecify.annotations.NullMarked;
