/** Loads history directories, groups their records by device and removes repeated ones. */
@NullMarked
package org.vikela.analysis.load;

import org.jspecify.annotations.NullMarked;
