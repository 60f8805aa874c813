# Publishing a file again moves it to another course

**Found by** a tester. It took the course and language of another name of the same content.

**Cause.** The default labels came from the title's main listing.

**Fix.** They come from the same name, or else from the replaced title.

**Cost.** A second name for known content starts with no labels.

**Test.** `InheritanceTest.republicationKeepsTheLabelsOfItsOwnName`
