/** What the HTTP server needs from the process that runs a device. */
@NullMarked
package org.vikela.runtime.driver;

import org.jspecify.annotations.NullMarked;
