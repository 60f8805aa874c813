/** The calls of the device API; docs/api.md and the OpenAPI file describe them. */
@NullMarked
package org.vikela.runtime.api;

import org.jspecify.annotations.NullMarked;
