# One unreadable file failed the whole form list

**Found by** a tester: `formList` answered 409 once after damage to a form's file, and now and then while a form was
replaced.

**Cause.** The handler lists the whole files and then reads them. A file that was replaced in between, or that the read
found corrupt, failed the request.

**Fix.** The form list, the manifest and the priority check of an encrypted submission start again from the current
files. They give up if they fail twice with the same whole files.

**Cost.** The list omits a corrupt form until it is repaired, as later requests already did.

**Tests.** `FormVersionsTest.corruptFormsAreOmittedFromTheFirstFormList`. Answers, searches and exports had the same fault, and
`AnswerReader` now retries too: `ReplacedFormAnswersTest` replaces the form before each of its device calls, and failed first.
