/** Authenticated TCP connections that carry batches of records and detect silent peers. */
@NullMarked
package org.vikela.replay.cluster.transport;

import org.jspecify.annotations.NullMarked;
