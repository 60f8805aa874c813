# A form under a `-media` directory was not listed

**Found by** a tester, in the code. `social-media/referral.xml` was published unvalidated, and no phone offered it.

**Cause.** Every name that contained `-media/` was taken for a form's media.

**Fix.** Only a file directly in such a directory can be media. If it has an `html` element, it is validated as a form, and
its content key then marks it as one. A directory's upload sends each form after its own media, at any depth.

**Cost.** A form that an earlier release published directly in such a directory has no content key, and must be published
again. Release 0.4.0 still omits these forms.

**Test.** `FormVersionsTest.formInADirectoryWithTheMediaSuffixIsListed` and
`xmlMediaFileWithTheXformsNamespaceMayExceedTheLimitOfAForm`; `LibraryCommandsTest.mediaOfAFormAreNoCourseAndPrecedeIt`
