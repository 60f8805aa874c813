/**
 * Drives narrowband modems that speak KISS, over TCP or a serial port. It only moves frames; the
 * device decides when to transmit, and keeps the duty cycle.
 */
@NullMarked
package org.vikela.node.kiss;

import org.jspecify.annotations.NullMarked;
