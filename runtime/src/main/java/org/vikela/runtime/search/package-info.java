/** Decides whether a text has the words that a person typed. */
@NullMarked
package org.vikela.runtime.search;

import org.jspecify.annotations.NullMarked;
