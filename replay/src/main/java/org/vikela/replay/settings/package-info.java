/** The settings of a run: defaults, radio profiles, validation and the file scale. */
@NullMarked
package org.vikela.replay.settings;

import org.jspecify.annotations.NullMarked;
