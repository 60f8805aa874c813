# A second publisher of a media file hid the form

A tester published a form's media file, unchanged, from a second publisher. The form left every form list.

**Cause.** The form list read one entry for each name of a title, with one of its publishers, and then required the
form's publisher.

**Fix.** It reads `FileLibrary.listPublications`, which has an entry for each publisher.

**Cost.** None.

**Test.** `FormVersionsTest.formsStayListedIfTwoPublishersListTheSameMedia`.
