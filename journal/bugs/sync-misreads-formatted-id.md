# `sync` misread a formatted id

A tester's register had device 007 as the number 7 with the format `000`. `sync --revoke-missing` revoked 007 and
invited 7.

**Cause.** `Workbooks` ignored number formats.

**Fix.** It applies a format of zeros and literals that ends in a zero, such as `000` or `"CHW-"000`, to a whole number.
Formats that round or add a unit are still ignored, so quantities keep their values.

**Cost.** None.

**Test.** `WorkbooksTest.identifierFormatIsApplied`.
