/** An upper bound on the file requests that any cache policy can meet in a scenario. */
@NullMarked
package org.vikela.scenario.bound;

import org.jspecify.annotations.NullMarked;
