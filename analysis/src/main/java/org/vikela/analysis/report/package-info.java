/** The planner's self-contained HTML report. All text passes through j2html, which escapes it. */
@NullMarked
package org.vikela.analysis.report;

import org.jspecify.annotations.NullMarked;
