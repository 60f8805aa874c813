/** A device's files on disk: the SQLite store, the commit counter and the data directory. */
@NullMarked
package org.vikela.runtime.store;

import org.jspecify.annotations.NullMarked;
