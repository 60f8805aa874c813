# `fetch` saved under another name of the same content

A tester fetched "Adult dosage.pdf", and got "Child dosage.pdf".

**Cause.** The file was named after the content's main listing.

**Fix.** It takes the requested name, unless a later version is saved.

**Cost.** None.

**Test.** `LibraryCommandsTest.fetchSavesUnderTheRequestedName`
