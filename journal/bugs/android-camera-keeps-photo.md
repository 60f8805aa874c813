# Some camera apps kept a patient's photo

Found by a review that read the app against Android's source and reference. Neither it nor the fix was seen on a handset.

The copy in the gallery was outside the PIN and erasure.

**Cause.** The app used `ACTION_IMAGE_CAPTURE`, and some makers' cameras are reported to save to DCIM despite
`EXTRA_OUTPUT`.

**Fix.** `CameraActivity` takes the photo, with the preview code of the QR scanner. It focuses first, sets the rotation from
the phone's sensor, and shows the photo for approval before it writes the private file.

**Cost.** No zoom, no manual flash and none of the maker's image processing. Sharpness and exposure cannot be checked
without a handset, so the checklist has a step for them.

**Test.** `WebAppTest.photoIsNotTakenByAnotherApp`, `CameraActivityTest`.
