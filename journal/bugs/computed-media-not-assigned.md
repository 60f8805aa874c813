# A form was listed without the media whose names it computes

A tester assigned a form that builds an image's name from an answer. The image was not assigned, and the form was listed
without it.

**Cause.** Only constant names were required.

**Fix.** A form also requires the published media whose names start as a computed one does. A file that is first
published after the form is not required, since it would remove the form from phones until it arrives.

**Cost.** Such a form waits for more files; at most 1,000 count. One that an earlier release published must be published
again.

**Test.** `FormVersionsTest.formRequiresThePublishedMediaWhoseNamesItComputes`
