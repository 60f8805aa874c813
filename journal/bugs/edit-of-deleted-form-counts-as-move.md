# An edit of a deleted form retracted it at its second recipient

- **Found:** by reading an earlier fix, and then shown by a test.
- **Showed:** a form named the clinic, and the hospital had it too. Its last note went to the clinic, and the worker deleted it. An edit that left `vikela_destination` unchanged retracted the hospital's copy.
- **Cause:** deletion erased the field, and `EditRouter` guessed it from the order of the resends.
- **Fix:** a form's first note keeps a digest of the field. For a form that an earlier release saved and that is deleted, an edit that names a present recipient retracts nothing.
- **Cost:** one row of 17 bytes, and its redundant copy, for each form. An edit that omits the field now moves a deleted form too.
- **Test:** `EditRouterTest.editOfADeletedFormReachesBothDestinations`.
