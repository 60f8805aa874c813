/** A codec for short text and XML, whose output is equal on every platform. */
@NullMarked
package org.vikela.core.compression;

import org.jspecify.annotations.NullMarked;
