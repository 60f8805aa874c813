# A version that was reused under 0.3.0 relabelled old answers

**Found by** a review of [an earlier fix](same-version-form-relabels-answers.md).

**Symptom.** "On foot" read "By ambulance" after an edit that kept the form's version.

**Cause.** Reuse was detected by content keys, which listings of 0.3.0 lack.

**Fix.** `FormVersions` computes the missing key from the file or its archived copy, for reading and for publishing. If
the form's predecessor has no key and is gone, the form supplies no labels. A publisher lists the key of such a form
before it replaces or withdraws it, so the next version has labels everywhere, and a withdrawal marks its submissions.

**Cost.** A form that replaced one of 0.3.0 before this release shows raw values, even if its version was new, until
its next version is published. Only the direct predecessor counts: counting every lost ancestor would remove a
programme's labels for good, so a later return to a lost file's version number is not detected.

**No fix is possible for that return.** A device has only the lost file's name, size and hashes, and a submission names
no hash. So a lost version 1 and a lost version 0 look the same, and only the first makes today's labels false.

**Test.** The tests of `AnswersTest` with `WithoutAContentKey` in their names. That of a return to a lost version is
expected to fail.
