/** The record of what clients sent and received. */
@NullMarked
package org.vikela.cli.blackbox.log;

import org.jspecify.annotations.NullMarked;
