/** Commands that create and validate scenarios. */
@NullMarked
package org.vikela.cli.scenario;

import org.jspecify.annotations.NullMarked;
