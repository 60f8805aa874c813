/** Generates scenarios from a seed: villages, mobility, traffic and faults. */
@NullMarked
package org.vikela.scenario.generate;

import org.jspecify.annotations.NullMarked;
