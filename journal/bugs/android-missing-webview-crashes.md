# A missing WebView crashed the device

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

Opening the app while the WebView was disabled or being updated would crash it. After two crashes, Android withholds
restarts.

**Cause.** `MainActivity` did not handle the exception of a WebView with no provider.

**Fix.** The screen names the cause and offers to try again. The device keeps running.

**Cost.** None.

**Test.** `WebAppTest.missingWebViewIsExplainedUntilARetrySucceeds`. Its shadow throws from `getSettings`, just after
the constructor.
