/** The values that apps and hosts exchange with the file library. */
@NullMarked
package org.vikela.core.file.model;

import org.jspecify.annotations.NullMarked;
