/** What a user can do to speed up an urgent note, from her own device's history and roster. */
@NullMarked
package org.vikela.core.advice;

import org.jspecify.annotations.NullMarked;
