/** What a check found: violations, and what missing history left unchecked. */
@NullMarked
package org.vikela.analysis.finding;

import org.jspecify.annotations.NullMarked;
