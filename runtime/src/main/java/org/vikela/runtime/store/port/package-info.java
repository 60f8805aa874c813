/** What the store needs from a platform: files and SQLite. */
@NullMarked
package org.vikela.runtime.store.port;

import org.jspecify.annotations.NullMarked;
