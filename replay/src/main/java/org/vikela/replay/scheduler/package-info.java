/**
 * Runs devices and encounters on an executor, with no global barrier. A <em>stay</em> is a maximal
 * interval in which a device is in a contact or gathering, and an <em>encounter</em> is a set of
 * connected stays. A device advances alone between stays. An encounter waits only for the
 * participant that is due next; steps due within one radio latency cannot affect each other, and
 * run as one batch. The encounter with the longest chain of later ones runs first.
 */
@NullMarked
package org.vikela.replay.scheduler;

import org.jspecify.annotations.NullMarked;
