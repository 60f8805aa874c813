/**
 * The plain-data state of a device's radio, energy ledger and workload, which moves between
 * replayers.
 */
@NullMarked
package org.vikela.replay.state;

import org.jspecify.annotations.NullMarked;
