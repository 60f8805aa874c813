/** Commands that run a scenario. */
@NullMarked
package org.vikela.cli.run;

import org.jspecify.annotations.NullMarked;
