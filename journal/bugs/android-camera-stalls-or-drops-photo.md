# The camera screen could stall, drop a photo or skip focusing

Found by a tester who read the code, and by a check against Android's reference. None was seen on a handset.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No button after "Take photo" | No timeout on the camera's callbacks | Capture after 5 s without a focus result, and offer a retry after 15 s without a picture. |
| Full storage lost the photo | A failed write hid "Use photo" | The photo and the button stay, with the message. |
| A photo out of focus | In a continuous mode, `autoFocus` may only report the current state, and its result was ignored | One full cycle in `FOCUS_MODE_AUTO` follows a failure. |

**Cost.** A capture takes up to 5 s longer when the continuous focus has failed.

**Test.** `CameraActivityTest`.
