/** Checks a client record against the promises. It uses no class of the product. */
@NullMarked
package org.vikela.cli.blackbox.validator;

import org.jspecify.annotations.NullMarked;
