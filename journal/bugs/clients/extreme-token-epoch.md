# A forged session token made all later tokens invalid

**Found by** a model-labelled review of the code of release 0.2.0.

**Symptom.** Clients accepted tokens up to epoch 2^40, and the cluster adopts an imported epoch. After such a token and one election, every exported token was above the limit for ever.
A `reader` could import one through a gateway, or send an even higher epoch to a node.

**Cause.** The limit was fixed, so one value at the limit left no room. The nodes' own limit (R8) already rose with the time.

**Fix.** The limit for tokens rises by one per millisecond, and is 17 years behind that of the nodes. A node applies it to readers too, unless it already knows their epoch.

**Cost.** None.

**Tests.** `SessionTokenTest.AcceptsSuccessorOfHighestAcceptedEpochOneMillisecondLater` and `RequestValidationTest.ReaderRaisesEpochOnlyAsFarAsTokensStayValid`.
