/** Files: the signed catalog, chunked transfer, requests and custody. */
@NullMarked
package org.vikela.core.file;

import org.jspecify.annotations.NullMarked;
