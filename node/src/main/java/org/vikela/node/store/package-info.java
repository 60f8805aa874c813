/** A device's files on disk: the SQLite store, the commit counter and the data directory. */
@NullMarked
package org.vikela.node.store;

import org.jspecify.annotations.NullMarked;
