/** Generates the scenarios that the router is trained on. */
@NullMarked
package org.vikela.training.mobility;

import org.jspecify.annotations.NullMarked;
