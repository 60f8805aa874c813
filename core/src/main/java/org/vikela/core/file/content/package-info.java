/** How a file is divided into chunks and pieces, and the hashes that verify it. */
@NullMarked
package org.vikela.core.file.content;

import org.jspecify.annotations.NullMarked;
