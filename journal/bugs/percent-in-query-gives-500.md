# A malformed percent escape gave 500

**Found by** a tester.

**Symptom.** `?q=SpO2+88%` got 500 and a stack trace.

**Cause.** The decoder's exception was not caught.

**Fix.** It is a 400 that names the field.

**Cost.** None.

**Test.** `FieldsTest`
