# The keyboard could learn patients' names

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

A name that was typed in a note could be suggested in another app.

**Cause.** The WebView did not set `IME_FLAG_NO_PERSONALIZED_LEARNING`.

**Fix.** `PrivateInputWebView` sets it for every field. A keyboard can ignore the request.

**Cost.** The keyboard also learns no medical terms from notes.

**Test.** `WebAppTest.keyboardIsAskedNotToLearnTheText`.
