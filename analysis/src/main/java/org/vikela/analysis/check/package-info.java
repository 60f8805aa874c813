/**
 * The checks that join several devices' commits: copies of a note, order in a stream, and last
 * copies of a title.
 */
@NullMarked
package org.vikela.analysis.check;

import org.jspecify.annotations.NullMarked;
