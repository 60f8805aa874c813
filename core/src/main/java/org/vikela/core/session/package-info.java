/** Dialing, bearers, and the authenticated, encrypted sessions that the features share. */
@NullMarked
package org.vikela.core.session;

import org.jspecify.annotations.NullMarked;
