/**
 * The deterministic device that runs on a handset; {@link org.vikela.core.Device} is the entry
 * point.
 */
@NullMarked
package org.vikela.core;

import org.jspecify.annotations.NullMarked;
