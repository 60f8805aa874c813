/** Wake patterns, what they cost and catch, and their translation into radio schedules. */
@NullMarked
package org.vikela.core.discovery.schedule;

import org.jspecify.annotations.NullMarked;
