/** Reads, validates and writes scenario directories. */
@NullMarked
package org.vikela.scenario.io;

import org.jspecify.annotations.NullMarked;
