/** The file protocol of a session. */
@NullMarked
package org.vikela.core.file.transfer;

import org.jspecify.annotations.NullMarked;
