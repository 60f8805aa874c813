/** Reads published contact traces: ONE, SocioPatterns and Haggle. */
@NullMarked
package org.vikela.scenario.trace;

import org.jspecify.annotations.NullMarked;
