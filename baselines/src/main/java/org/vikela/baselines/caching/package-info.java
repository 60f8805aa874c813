/** The cache policies that the product's own is compared with. */
@NullMarked
package org.vikela.baselines.caching;

import org.jspecify.annotations.NullMarked;
