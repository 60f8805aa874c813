/** The file protocol of a session, and the exchange of single blocks for broadcast. */
@NullMarked
package org.vikela.core.file.transfer;

import org.jspecify.annotations.NullMarked;
