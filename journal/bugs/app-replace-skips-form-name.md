# The app's Replace skipped a form's name under a `-media` directory

**Found by** a tester. Version 1 stayed live as `social-media/referral.xml`.

**Cause.** The app took every name with `-media/` for a form's media.

**Fix.** A title with a content key is a form, so all its names are replaced.

**Cost.** None.

**Test.** `PublishingScreenTest.replaceGivesAFormUnderAMediaDirectoryTheNewVersion`.
