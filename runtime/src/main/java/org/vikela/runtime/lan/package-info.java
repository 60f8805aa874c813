/** A device's radio on an IP network: UDP adverts, TCP links and a modelled energy budget. */
@NullMarked
package org.vikela.runtime.lan;

import org.jspecify.annotations.NullMarked;
