# A forbidden form ended the forwarder

**Found by** a tester.

**Symptom.** With only closing forms permitted, each start exited at a form that the user may not submit.

**Cause.** An empty form list was taken for wrong credentials.

**Fix.** Any form list with status 200 proves the credentials.

**Cost.** A user with no forms at all now has each submission set aside.

**Test.** `OpenRosaServerTest.forbiddenFormIsSetAsideWhenTheFormListIsEmpty`
