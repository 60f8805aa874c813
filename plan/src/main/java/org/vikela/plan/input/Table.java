package org.vikela.plan.input;

import java.util.Locale;
import org.vikela.scenario.io.CsvSchema;

/** The sheets of a programme, with their required and optional columns. */
enum Table {
  VILLAGES("village,workers,clinic", "hospital,latitude,longitude,km,referrals,signal"),
  ROADS("from,to,km", ""),
  MARKETS("village,days", "start,end,every_weeks,attended_by,attendees"),
  MEETINGS("village,days", "start,end,every_weeks,attended_by,attendees"),
  COURIERS("courier,days,village,time", "leave,fixed"),
  RELAYS("village", "uplink,gateway"),
  ASSUMPTIONS("assumption,value", "");

  private final String requiredColumns;
  private final String optionalColumns;

  Table(String requiredColumns, String optionalColumns) {
    this.requiredColumns = requiredColumns;
    this.optionalColumns = optionalColumns;
  }

  CsvSchema getSchema() {
    return new CsvSchema(requiredColumns, optionalColumns);
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
