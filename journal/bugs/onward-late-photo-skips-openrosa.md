# A late photo of an onward form never reached an OpenRosa server

**Found by** a tester, on separate processes. The hospital's app had it.

**Cause.** It travelled in a reply, and such a server takes a file only with its submission.

**Fix.** It travels in a repeat of the form.

**Cost.** The form and its earlier files are sent again.

**Test.** `OnwardUpdateTest.latePhotoOfAFormTravelsInARepeatOfThatForm`.
