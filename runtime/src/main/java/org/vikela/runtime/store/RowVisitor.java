package org.vikela.runtime.store;

import java.io.IOException;

/** Receives the rows of a scan. */
@FunctionalInterface
interface RowVisitor {
  void visitRow(Row row) throws IOException;
}
