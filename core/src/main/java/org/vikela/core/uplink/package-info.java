/** Metered links: when to dial which hub, what each peer serves, and what the bytes may cost. */
@NullMarked
package org.vikela.core.uplink;

import org.jspecify.annotations.NullMarked;
