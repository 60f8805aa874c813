# A photo that was chosen during a lock was left out

A tester kept the file chooser open past the PIN's idle timeout. The note was sent without the photo.

**Cause.** The lock closed the draft. The photo joined that closed draft, and the unlocked screen loaded a second one
from the device.

**Fix.** Adding a photo opens its draft again, so the next screen gets the same one.

**Cost.** None.

**Test.** `DraftScreenTest.photoThatIsChosenWhileTheAppIsLockedJoinsTheDraft`
