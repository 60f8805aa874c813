/** Requests, responses, routes and errors on top of the JDK's HTTP server. */
@NullMarked
package org.vikela.node.http;

import org.jspecify.annotations.NullMarked;
