/** Routers: which peer gets how many of a note's copy tokens. No promise depends on them. */
@NullMarked
package org.vikela.core.routing;

import org.jspecify.annotations.NullMarked;
