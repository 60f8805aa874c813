/** What the HTTP server needs from the process that runs a device. */
@NullMarked
package org.vikela.node.host;

import org.jspecify.annotations.NullMarked;
