/**
 * Whole and partial copies on flash. Every byte is verified when it is stored and when it is read.
 */
@NullMarked
package org.vikela.core.file.storage;

import org.jspecify.annotations.NullMarked;
