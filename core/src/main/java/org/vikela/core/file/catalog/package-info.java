/** The catalog: each publisher's signed log, and the titles that the logs list. */
@NullMarked
package org.vikela.core.file.catalog;

import org.jspecify.annotations.NullMarked;
