/** What every real device needs around {@code core}: driver, store, HTTP API and LAN radio. */
@NullMarked
package org.vikela.runtime;

import org.jspecify.annotations.NullMarked;
