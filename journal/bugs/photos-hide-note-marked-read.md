# An urgent note below photos was marked read unseen

A tester saw it in a browser: opening a note with photos showed only the photos, and marked its urgent follow-up as
read.

**Cause.** The screen scrolled and measured before the images had a height.

**Fix.** A photo has a fixed height, so loading it moves nothing.

**Cost.** A wide photo has margins.

**Test.** `OpenNoteTest.followUpBelowPhotosIsReadOnlyOnceItIsInView`.
