# A register's lost letters, placeholders and unknown columns were accepted

- **Found:** by testers. Three villages became `???` and `????`, workers with `NA` shared a facility, and a `community` column put everybody in
  `default`.
- **Cause:** `RegisterReader` accepted any text, any valid id and any header.
- **Fix:** it refuses a new text with `?`, a placeholder that is no existing facility, and a new device with no village in a file that has unknown
  columns. `.xlsm` is read, and `.ods` and `.xls` are refused by name. Refusing every unknown column would refuse most real registers, which have
  phone numbers.
- **Cost:** more refusals.
- **Test:** `AmbiguousRegisterTest.misreadCellIsRefusedWithItsCause`.
