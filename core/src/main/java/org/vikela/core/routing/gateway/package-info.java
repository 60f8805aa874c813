/**
 * Routes through gateways: devices with a narrowband link. Only urgent notes and statuses use them.
 */
@NullMarked
package org.vikela.core.routing.gateway;

import org.jspecify.annotations.NullMarked;
