/**
 * Runs one encounter in virtual time: steps its devices and applies their commands to the radio
 * model.
 */
@NullMarked
package org.vikela.replay.engine;

import org.jspecify.annotations.NullMarked;
