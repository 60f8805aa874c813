/** The routers that the simulator compares with the product's. */
@NullMarked
package org.vikela.baselines.routing;

import org.jspecify.annotations.NullMarked;
