# Replace changed another form's media

A tester replaced one form's list of choices in the app. Another form, whose list had equal bytes, got the new one too.

**Cause.** Since [withdraw-ends-one-name](withdraw-ends-one-name.md), Replace uploaded under every name of the content,
unannounced.

**Fix.** The dialog lists the other names that it replaces, and a media file is always replaced on its own. A new name,
which ends all names on the device, is refused while another must stay.

**Cost.** Media that several forms share are replaced once for each form.

**Test.** `PublishingScreenTest.replaceLeavesTheEqualMediaFileOfAnotherForm` and
`replaceRefusesANewNameThatWouldEndTheMediaFileOfAnotherForm`
