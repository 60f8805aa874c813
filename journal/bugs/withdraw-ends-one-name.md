# Withdraw left the same file current under another name

A tester saw it in a browser: one PDF was in two courses. Withdraw promised that every phone deletes it, but no phone
did, and none got a notice. Replace also changed only one name.

**Cause.** The dialogs passed the row's name, and a title is live while it has any.

**Fix.** Withdraw ends all names. Replace publishes the new file under each name, with that name's labels.

**Cost.** Replace uploads the file once for each name.

**Test.** `PublishingScreenTest.withdrawEndsEveryNameOfTheFile` and `replaceGivesEveryNameOfTheFileTheNewVersion`.
