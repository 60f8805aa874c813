# Replacing a media file removed the form

A tester replaced a form's media file from another publisher. The form left every form list, and the new file was not
assigned. Replacing it under another name did the same.

**Cause.** Media were looked up only among the live listings of the form's publisher.

**Fix.** If that publisher has no live file of a name, the form list and the form's assignment follow the replacements
of the ended one. The manifest keeps the name by which the form refers to it.

**Cost.** None.

**Test.** `FormVersionsTest.formGetsTheMediaByWhichAnotherPublisherReplacesItsOwn`.
