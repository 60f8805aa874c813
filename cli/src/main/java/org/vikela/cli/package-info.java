/** The entry point of the command line and its exit statuses. */
@NullMarked
package org.vikela.cli;

import org.jspecify.annotations.NullMarked;
