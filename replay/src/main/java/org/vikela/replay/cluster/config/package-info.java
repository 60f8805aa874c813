/** Where a run's devices, processes and files are. */
@NullMarked
package org.vikela.replay.cluster.config;

import org.jspecify.annotations.NullMarked;
