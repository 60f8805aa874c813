package org.vikela.core.migration;

import org.vikela.core.platform.Table;

/** Drops the search digests of format 2, which would hide matches. The host computes new ones. */
final class SearchIndexConverter implements RowConverter {
  private static final Table SEARCH_INDEX = new Table(69, "search_index");

  @Override
  public void convertRows(Conversion conversion) {
    conversion.dropTable(SEARCH_INDEX);
  }
}
