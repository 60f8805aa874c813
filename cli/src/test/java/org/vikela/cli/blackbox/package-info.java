/** Drives a paced cluster through its HTTP API while its processes are killed and paused. */
@NullMarked
package org.vikela.cli.blackbox;

import org.jspecify.annotations.NullMarked;
