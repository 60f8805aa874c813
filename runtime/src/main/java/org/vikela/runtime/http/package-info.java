/** Requests, responses, routes and errors on top of the JDK's HTTP server. */
@NullMarked
package org.vikela.runtime.http;

import org.jspecify.annotations.NullMarked;
