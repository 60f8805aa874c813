package org.vikela.core.migration;

import org.vikela.core.platform.Table;

/**
 * Drops the search digests of formats 2 and 3, which have another encoding. The host indexes the
 * notes again.
 */
final class SearchIndexConverter implements RowConverter {
  static final Table SEARCH_INDEX = new Table(69, "search_index");

  @Override
  public void convertRows(Conversion conversion) {
    conversion.dropTable(SEARCH_INDEX);
  }
}
