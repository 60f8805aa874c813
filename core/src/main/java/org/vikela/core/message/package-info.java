/** Notes: encryption, copy tokens, ordered delivery, receipts and expiry. */
@NullMarked
package org.vikela.core.message;

import org.jspecify.annotations.NullMarked;
