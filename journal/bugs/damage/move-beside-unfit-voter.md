# A move beside an unfit voter removed a voter without a comparison

Known as the cost of [an earlier fix](../storage/drain-waits-for-slow-disk.md); it has no script. If one of the two remaining voters was silently wrong, no scrub could tell which.

**Cause.** A move did not wait for the confirmation of its learner while any voter was unfit, since the scrub would have waited for that voter.

**Fix.** The move waits, and its scrub omits an unfit follower once all others agree, as it omits the source.

**Cost.** Such a move takes one scrub longer. If the omitted follower is the wrong one, only a later scrub finds that. **Limit.** It still does not wait beside two unfit voters, or under an unfit leader.

**Test.** `SlowHashScenario.MoveBesideUnfitVoterWaitsForConfirmation`.
