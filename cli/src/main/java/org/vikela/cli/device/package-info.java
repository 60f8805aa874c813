/** Commands that enroll, run and inspect a device. */
@NullMarked
package org.vikela.cli.device;

import org.jspecify.annotations.NullMarked;
