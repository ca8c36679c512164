# A move to an unfit node repeated its scrub

**Found by** a model-labelled tester, with `move_to_unfit_node_repeats_its_scrub`: a drain did not end in 45 s, against 5 s in 0.4.0. No release has the bug.

**Cause.** A scrub for a move omits an unfit member that hashes last. That also matched the learner, whose confirmation the move awaits.

**Fix.** Only a voter is omitted for its fitness.

**Test.** The script, in `make reproductions`.
