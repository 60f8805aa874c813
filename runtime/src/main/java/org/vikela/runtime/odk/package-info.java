/** An OpenRosa server: published files are its forms, and its submissions become notes. */
@NullMarked
package org.vikela.runtime.odk;

import org.jspecify.annotations.NullMarked;
