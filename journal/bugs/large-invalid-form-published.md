# A small heap let an invalid form replace a working one

A tester published a form of 1.2 MB with a broken expression on a heap of 64 MB, and got 201.

**Cause.** `JavaRosaEngine` skipped a form that it had no heap for, and only logged that.

**Fix.** It checks such a form without its comments and with 100 items of each choice list, and refuses one that is
still too large. Refusing every large form came first, but a 64 MB heap must publish a valid form of 4 MB, as in
`FileLimitsIT`.

**Cost.** A valid form whose questions and translations alone exceed a 60th of the heap is refused, with the heap that
it needs.

**Test.** `JavaRosaEngineTest`.
