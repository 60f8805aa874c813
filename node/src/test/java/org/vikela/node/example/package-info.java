/** An example of embedding the core library. It uses nothing of the node module. */
@NullMarked
package org.vikela.node.example;

import org.jspecify.annotations.NullMarked;
