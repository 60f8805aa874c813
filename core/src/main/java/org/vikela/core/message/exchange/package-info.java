/** The message channel of a session: offers, transfers and gossip. */
@NullMarked
package org.vikela.core.message.exchange;

import org.jspecify.annotations.NullMarked;
