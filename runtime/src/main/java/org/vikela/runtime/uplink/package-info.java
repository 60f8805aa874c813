/** An uplink's format on TCP, and the transport that opens one. */
@NullMarked
package org.vikela.runtime.uplink;

import org.jspecify.annotations.NullMarked;
