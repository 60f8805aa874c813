/** Enrolment with a one-time code: the protocol and its client. See journal/enrolment.md. */
@NullMarked
package org.vikela.runtime.enrol;

import org.jspecify.annotations.NullMarked;
