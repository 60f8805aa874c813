/** The decisions that one device makes about its files: publishing, requests, custody and space. */
@NullMarked
package org.vikela.core.file.local;

import org.jspecify.annotations.NullMarked;
