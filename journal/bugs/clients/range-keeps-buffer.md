# A range changed with the caller's buffer

**Found by** a model-labelled tester, with `range_keeps_buffer_of_caller`: after the program reused the buffer, a removal deleted another member.

**Cause.** Node's `Range` and C#'s `Selection` kept references to their names and cursors. Go and Java copy them.

**Fix.** Both copy them too.

**Test.** `checks/checks.js` and `checks/Checks.cs`.
