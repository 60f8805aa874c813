/** Predictors of when, and with whom, contacts occur. */
@NullMarked
package org.vikela.core.discovery.predict;

import org.jspecify.annotations.NullMarked;
