/** What a device knows about other devices' incarnations, and which streams that ends. */
@NullMarked
package org.vikela.core.message.incarnation;

import org.jspecify.annotations.NullMarked;
