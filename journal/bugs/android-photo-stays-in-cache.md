# A plaintext photo stayed in the cache

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

A photo could remain in the private cache until the process ended.

**Cause.** The deletion used a handler's delay, which stops in suspend. An activity that was recreated behind the camera
did not know the photo, and scheduled no deletion.

**Fix.** An alarm deletes the files, and each result of the camera or picker schedules all that exist.

**Cost.** One wake for each shared file.

**Test.** `WebAppTest.cameraPhotoReachesThePageAndIsThenDeleted` and
`photoIsDeletedIfTheActivityWasRecreatedBehindTheCamera`.
