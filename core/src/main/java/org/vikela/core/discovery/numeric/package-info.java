/** Arithmetic and number encodings that the estimators share. */
@NullMarked
package org.vikela.core.discovery.numeric;

import org.jspecify.annotations.NullMarked;
