/** Commands that read the output of a run. */
@NullMarked
package org.vikela.cli.analysis;

import org.jspecify.annotations.NullMarked;
