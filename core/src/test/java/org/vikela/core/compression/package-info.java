/** Tests of the text codec. */
@NullMarked
package org.vikela.core.compression;

import org.jspecify.annotations.NullMarked;
