/** The store's ports on a JVM. */
@NullMarked
package org.vikela.node.store;

import org.jspecify.annotations.NullMarked;
