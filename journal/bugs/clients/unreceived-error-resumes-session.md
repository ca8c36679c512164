# In Java and Node, a write applied behind a lost one before the program had any error

**Found by** a model-labelled tester, with `unreceived_error_resumes_session`.

**How it showed.** A failover lost a quest step. The game loop submitted moves and a reward, and waited only at the end. The third move and the reward applied.

**Cause.** So that an unread error could not block a session for good, the second failure counted as received if its promise was rejected, or its future had any stage. Neither shows a receiver: `orTimeout` adds a stage, and Node requires an empty `catch` on a promise that is awaited later.

**Fix.** That rule is gone. Only a read of the error, or a `join` or `get` that throws it, delivers an interruption. The tester also proposed a call `resume()`; reading the error's code does the same.

**Cost.** A program that discards every error unread now keeps failing on that session. The client's core warns of that after 10 s, in every language.

**Test.** `checkUnreadErrors` in `checks/delivery.js` and `checks/Delivery.java`, which asserted the removed rule and now assert the opposite, and `InterruptionTest.WarnsOnceOfAnUnreceivedInterruption`.
