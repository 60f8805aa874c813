/** A client of the device API, and the forwarding of an inbox to a webhook. */
@NullMarked
package org.vikela.node.client;

import org.jspecify.annotations.NullMarked;
