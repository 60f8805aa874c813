/**
 * The only code that knows the rows of earlier store formats. Format 1 (release 0.3.0) is converted
 * to format 2 (0.4.0 and 0.5.0), and that or format 3 to format 4. docs/storage.md describes the
 * steps.
 */
@NullMarked
package org.vikela.core.migration;

import org.jspecify.annotations.NullMarked;
