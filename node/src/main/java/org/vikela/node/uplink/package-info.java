/**
 * The peer port of a node, which may face the Internet. One event loop owns every connection and
 * all of this package's state, so nothing here has a lock.
 */
@NullMarked
package org.vikela.node.uplink;

import org.jspecify.annotations.NullMarked;
