/** Predicts when a device's own note will be shown. */
@NullMarked
package org.vikela.core.routing.forecast;

import org.jspecify.annotations.NullMarked;
