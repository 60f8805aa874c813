/** Programs that measure one device and its store; docs/storage.md says how to run them. */
@NullMarked
package org.vikela.node.benchmark;

import org.jspecify.annotations.NullMarked;
