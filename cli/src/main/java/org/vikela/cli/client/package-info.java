/** Clients of a device's HTTP API. */
@NullMarked
package org.vikela.cli.client;

import org.jspecify.annotations.NullMarked;
