/** How a file is divided into chunks and blocks, and the hashes that verify each of them. */
@NullMarked
package org.vikela.core.file.content;

import org.jspecify.annotations.NullMarked;
