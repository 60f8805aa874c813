/** The values that an app or a history exchanges with the message feature. */
@NullMarked
package org.vikela.core.message.api;

import org.jspecify.annotations.NullMarked;
