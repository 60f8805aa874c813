/** The HTTP server: devices' base URLs, authentication, dispatch and the web app's assets. */
@NullMarked
package org.vikela.runtime.server;

import org.jspecify.annotations.NullMarked;
