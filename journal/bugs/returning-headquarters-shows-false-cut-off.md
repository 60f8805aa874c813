# A returning headquarters showed old reports

A tester moved headquarters away and back. A working village was `cut_off`, by a report from the first period.

**Cause.** Nothing emptied the report log.

**Fix.** A device deletes its reports when it finds that headquarters is, or was, another device.

**Cost.** None.

**Test.** `FleetTest.returningHeadquartersStartsEmpty`.
