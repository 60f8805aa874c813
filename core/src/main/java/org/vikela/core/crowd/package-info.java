/** Shares the Wi-Fi channels of a crowd among file transfers, from adverts alone. */
@NullMarked
package org.vikela.core.crowd;

import org.jspecify.annotations.NullMarked;
