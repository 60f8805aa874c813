/** Adverts, scans and neighbors, and how much energy other features may spend. */
@NullMarked
package org.vikela.core.discovery;

import org.jspecify.annotations.NullMarked;
