/**
 * What a device learns about demand and replicas, and the policies that fill its cache. A title is
 * known here by its slot, a small number that is valid until the next restart.
 */
@NullMarked
package org.vikela.core.cache;

import org.jspecify.annotations.NullMarked;
