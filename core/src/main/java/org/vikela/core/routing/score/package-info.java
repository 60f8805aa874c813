/** Scores two carriers from their adverts, and divides a note's tokens by the scores. */
@NullMarked
package org.vikela.core.routing.score;

import org.jspecify.annotations.NullMarked;
