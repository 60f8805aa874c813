/**
 * A device's part in the scheduled transfers of a crowd: what it advertises, sends and receives.
 */
@NullMarked
package org.vikela.core.crowd.transfer;

import org.jspecify.annotations.NullMarked;
